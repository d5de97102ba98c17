# A new sequencer forgets a crash loop (open)

**How it shows.** After a failover, `status` names no crash loop and exits with 0, until the worker has restarted three more times. Meanwhile the graph may grow by the room that the workers last reported, and no more.
This was shown on the sequencer's logic alone.

**Found by.** A developer, after one failure of the test of crash loops on crowded cores.

**Cause.** `Admission` counts restarts in memory, from the changes of membership that it sees during one term.

**Test.** `test_a_crash_loop_outlives_the_sequencer` in `tests/log/sequencer/test_room.py` is expected to fail.

**Options.** Each cut could carry the counts, as it does the room. That changes the log's format, and was not tried.

`status` also exits with 0 if no sequencer answers. It then reports that the cluster lacks "an active sequencer", or a leader of a stream. We kept that: scripts run `status --json` during faults, and only a crash loop is documented to fail it.
