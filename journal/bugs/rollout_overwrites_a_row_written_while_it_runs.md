# A rollout undid a row that was written while it ran

**How it showed.** A row was set and read back while `rollout --graph` copied the graph. The command succeeded, and the vertex had the folder's row. The docs say that it is refused.

**Found by.** The tester of the operator's tools.

**Cause.** The command followed the log only from where its capture ended.

**Fix.** It takes the newest position before it reads the folder, holds the log, and follows from there. It fails as soon as the capture has ended, and looks again at [the fence](known_k06_new_weights_meet_old_rows.md).
A vertex that is removed in that stretch gets no row. Zeros that are written before the capture are still replaced, since they are how a writer sets `x` for a vertex that has no row yet.

**Test.** `test_a_row_that_is_written_meanwhile_withdraws_the_new_model[save]` in `tests/cluster/test_table_rollout.py`.

**Cost.** The command reads that stretch of the log twice, and keeps the ids removed in it.

**Options.** Keeping the written row would put it under the new weights.
