# A very slow worker was never replaced

**How it showed.** With 600 ms of delay each way on all of one worker's links, every read was stale and a spare stood idle. With 300 ms, the
spare took over.

**Found by.** A tester of clocks and hung disks.

**Cause.** A worker blames itself only once a witness has answered, and it waited 1 s for that, over the very link that was slow.
In some runs it was replaced all the same: its timeouts kept moving it between the log's servers, so it missed heartbeats and passed for dead.

**Fix.** The wait begins after its own round trip to the log.

**Test.** `tests/node/worker/stragglers/test_messages.py` asks through a link with round trips of 1.2 s.

**Cost.** None.
