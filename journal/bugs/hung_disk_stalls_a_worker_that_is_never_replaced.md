# A hung disk stalled a worker that was never replaced

**How it showed.** The disk with one worker's output was frozen. Its replica stayed stale, all writes were refused, `status` named nobody,
and a spare stood idle.

**Found by.** A tester of clocks and hung disks.

**Cause.** The dataflow's thread wrote its own warnings, and blocked in one between two windows. That counted as resting, and the event
loop went on answering heartbeats.

**Fix.** Every server queues its lines for a thread that does nothing else. And a dataflow that for 3 s ends no round, waits for no peer and
wants no CPU, while its process runs, is `hung`, whatever the cause. It is named, and a spare takes over.

**Test.** `tests/node/test_logs.py` leaves a server's output unread. `tests/node/worker/stragglers/test_usage.py` blocks a real dataflow thread.

**Cost.** One thread in each process. Lines beyond 10,000 that wait are lost and counted, and a process that is killed loses those that wait.
