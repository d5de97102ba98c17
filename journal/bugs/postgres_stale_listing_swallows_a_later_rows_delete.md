# An orphan's left-over listing swallowed a later row's delete

**Found by.** The tester of the clients and connectors. It came with 0.8.0.

**How it showed.** With `remove_vertex`, a column was added and filled while an orphan existed. The orphan was deleted, and a row with its earlier values was inserted and deleted. That row's edge stayed for good.

**Cause.** The orphan's delete fitted only its listing by key. The listing by its whole row stayed, and fitted the later row.

**Fix.** [Orphans are counted by their edge](postgres_orphan_is_mistaken_for_an_equal_row.md), so a delete leaves nothing behind. A new row that fits a listing of 0.8.0 is listed as a twin.

**Test.** `test_an_orphan_leaves_no_listing_that_hides_a_later_rows_delete` in `tests/connectors/postgres/test_migrations.py`, and the last in `tests/connectors/postgres/test_listings.py`.

**Cost.** That of the fix it shares.
