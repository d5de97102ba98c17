# A late store left a small cluster's graph on its workers' disks

**How it showed.** One log node's store was paused during `init`. The first snapshots went to workers, `status` was healthy, and new disks
for the workers lost the graph.

**Found by.** The review of `4293658`.

**Cause.** `init` went ahead with any three stores, and nothing moved a snapshot back.

**Fix.** `init` waits for the log nodes' stores. A small cluster's copy on a worker does not count, and its store sends it to those beside
the log.

**Test.** `tests/snapshots/test_placement.py` covers the wait, and the move.
