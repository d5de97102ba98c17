# A log node that outlives a restore can wreck the restored cluster (open)

**How it showed.** A fleet had its log on `a`, `b` and `c`. While `c` hung, it was restored on `a`, `b` and `d`, with the same token. Then `c` went
on. Sequencers and a worker reported that the log had been rolled back, and nothing could be read, even after `c` was switched off.

**Found by.** A tester of the operator's tools.

**Cause.** A running server dials its routes again, and their login depends only on the token. It passes no gate, so
[the comparison of disks](bug-disk_of_an_earlier_cluster_takes_over.md) never sees it. The sequencer beside it is bound to no identity either.

**Fix.** None yet. Three were thought through, and none was built:

- The old node could ask its peers, and stop its server. But the routes are made before it has an answer.
- The routes' login could depend on the list of log hosts. That would break fleets whose nodes spell the list differently, as behind proxies.
- Each node's login could depend on a random number that it keeps on its disk, and gives to its own peers in its answers at their gates.
  That should work. But after a disk is emptied, only that node could dial until the others had restarted, so every fault test needs running again.

Each of them also needs all sequencers to end with their cluster.
Until then, restore with a new token, or make sure that every old log node is off.

**Test.** The last in `tests/log/nats/test_other_logs.py`, which is expected to fail.

**Cost.** None.
