# A row's own delete was refused after an update without its old row

**Found by.** The tester of the connectors' fixes. It came with 0.7.0.

**How it showed.** With `--dead-letter`, an unmapped column was updated in a partition that lacked `REPLICA IDENTITY FULL`. The graph was still right. After the identity was set, the row's delete was set aside and its edge stayed. 0.6.0 removed it.

**Cause.** [`SLOT_held`](postgres_row_once_dated_ahead_takes_anothers_edge.md) listed every such row as doubtful, and a doubtful row's delete removed nothing. That left one edge too many whether or not the update had changed the edge.

**Fix.** That part of 0.7.0 is undone. Such an update is a dead letter and nothing more. The rows that 0.7.0 listed stay in the table and in its total, and match no change.

**Test.** `test_a_row_is_deleted_though_its_updates_lacked_their_old_rows` in `tests/connectors/postgres/test_held_rows.py`.

**Cost.** If the update did change the edge, and nobody applies its dead letter, the old edge stays, as in every release. The row's delete then removes an equal edge of another row, if there is one, as in 0.6.0. Without `--dead-letter`, the connector stops at the update.
That is open, and `test_a_row_whose_update_lacked_its_old_row_takes_no_other_rows_edge` is expected to fail.

**Options.** PostgreSQL sends the same bytes whether or not the edge changed. Looking for an equal row at each such delete would scan the table each time, and would still refuse a right delete wherever there is one.
