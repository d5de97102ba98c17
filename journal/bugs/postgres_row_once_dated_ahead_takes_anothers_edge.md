# A PostgreSQL row that was too far ahead is later taken for added

**Open.** Suspected by the author of the connectors' fixes, and reproduced by their tester.

**How it shows.** A row is a dead letter, as over a day ahead. Once its time is allowed, an update of another column does not add its edge. Its delete removes another row's edge that has the same ends, kind and time.

**Cause.** An old row is judged by today's clock, and not by the one that it met. The connector keeps nothing for each row.

**Options, not tried.** Stop at such a row even with `--dead-letter`, as for soft deletes: one date in the year 9999 would then stop a slot for good.
Or keep the refused rows in a table beside the first copy's, in step with the bookmark, which has no room for them.

**Test.** `test_the_delete_of_a_tables_row_that_was_too_far_ahead_removes_no_edge` is expected to fail. It shows the cause in the mapper, without a database.
