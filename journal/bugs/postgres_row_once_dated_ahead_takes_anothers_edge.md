# A PostgreSQL row that was too far ahead was later taken for added

**Found by.** Suspected by the author of the connectors' fixes, and reproduced by their tester.

**How it showed.** A row was a dead letter, as over a day ahead. Once its time was allowed, an update of another column did not add its edge. Its delete removed another row's edge that had the same ends, kind and time.

**Cause.** An old row was judged by today's clock, and not by the one that it met. The connector kept nothing for each row.

**The same mistake elsewhere.** An update that lacks its old row is set aside, and so its new row was never added either. A row with bad values is safe, since it is as bad when it is deleted. A vertex's row is safe, since features are set and not counted.

**Fix.** Such edges are counted in the table `SLOT_held`. Each change's steps are saved under its offset before a bookmark passes it, and the bookmark has their total, up to 127, so that a lost table stops the connector.
A change of a held row removes nothing. An update adds one that was too far ahead. Listing the other kind [was undone](postgres_own_delete_is_refused_after_an_update_without_its_old_row.md). A truncation clears its tables' counts.

**Test.** `tests/connectors/postgres/test_held_rows.py`.

**Cost.** A table that stays in the user's database, a commit for each batch that changes it, and an entry in the connector's memory for each held edge. Rows that an earlier release set aside are not in it.

**Options.** Stopping at such a row even with `--dead-letter` would let one date in the year 9999 stop a slot for good. A file would tie the connector to a machine.
Adding the new row of an update that lacks its old one would double the edge whenever only other columns had changed.
