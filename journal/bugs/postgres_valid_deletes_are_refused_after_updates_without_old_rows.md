# Updates without old rows made later rows' deletes bad records

**Found by.** The tester of the connectors' fixes. No release had it.

**How it showed.** One row of a partition without `REPLICA IDENTITY FULL` was updated five times. Four later rows with an equal edge were added, and their deletes were set aside.

**Cause.** [`SLOT_held`](postgres_row_once_dated_ahead_takes_anothers_edge.md) counted each such update as one more row.

**Fix.** Such a row is listed once, by its table's primary key. An insert under that key clears it.

**Test.** `test_updates_without_old_rows_cast_doubt_on_no_other_row` in `tests/connectors/postgres/test_held_rows.py`.

**Limit.** If only the partitions have primary keys, updates are still counted. Each delete that is then set aside has a dead letter.
