# Updates without old rows made later rows' deletes bad records

**Found by.** The tester of the connectors' fixes. No release had it.

**How it showed.** One row of a partition without `REPLICA IDENTITY FULL` was updated five times. Four later rows with an equal edge were added, and their deletes were set aside.

**Cause.** [`SLOT_held`](postgres_row_once_dated_ahead_takes_anothers_edge.md) counted each such update as one more row.

**Fix.** 0.7.0 listed such a row once, by its table's primary key. Now it is [not listed at all](postgres_own_delete_is_refused_after_an_update_without_its_old_row.md).

**Test.** `test_a_row_is_deleted_though_its_updates_lacked_their_old_rows` in `tests/connectors/postgres/test_held_rows.py`.
