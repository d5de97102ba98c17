# An update without its old row misled the row's delete

**Found by.** The tester of the connectors' fixes.

**How it showed.** With `--dead-letter`, a row was updated in a partition that lacked `REPLICA IDENTITY FULL`, and deleted after the identity was set.
In 0.7.0, the delete was set aside and the edge stayed, even if the update had changed no edge. In the other releases, if the update had changed the edge, the delete took another row's equal edge.

**Cause.** PostgreSQL sends the same bytes whether or not the edge changed, and each release guessed.

**Fix.** The tables show which it was. Such an update now adds nothing to the sums of the rows, and in a table of edges it is set aside only after a comparison that sees it.
If the sums agree, no edge changed, and the connector goes on. Otherwise it stops before the update, and gives an `accept_difference`.

**Test.** `test_a_row_whose_update_lacked_its_old_row_takes_no_other_rows_edge` and the next two in `tests/connectors/postgres/test_held_rows.py`.

**Cost.** While such updates keep coming, the connector keeps comparing, and so lags. One comparison covers all that were committed before it.
It also stops if the sums differ for another reason: an earlier delete lacked its old row, or the update changed the row's key or features. So it does if the commit waits for this connector as a synchronous standby, since no query can see it.

**Options.** 0.7.0 listed such rows in [`SLOT_held`](postgres_row_once_dated_ahead_takes_anothers_edge.md), where they stay and match no change. Looking for an equal row at each delete would scan the table each time, and refuse a right delete wherever there is one.
Stopping at every such update would need no comparison, but would stop for the harmless ones too.
