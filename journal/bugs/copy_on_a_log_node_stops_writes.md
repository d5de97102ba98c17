# A lost copy's snapshot moved to a log node, which stopped writes

**How it showed.** Two whole copies had a snapshot of 8.7 GB, so its third copy was on a log node. Every disk had 24 GiB free at first. A worker's machine was destroyed, and its copy was made again on a second log node.
Both then had less free than [twice their largest snapshot](../../docs/limits.md), and all writes were held back. `status` said why.

**Found by.** [The rehearsal for whole copies](../runs/whole-copies.md).

**Cause.** A store takes a copy if that fits. The log wanted room for two more beside it.

The log keeps that room so that it cannot fill the disk which the next snapshot needs, and then never be trimmed. That reason does not hold for a snapshot which two workers can take.

**Fix.** A log node's store knows from the registry whether the layout has two or more workers, with stores on two machines that run no log. Lost ones count, since they will be replaced.
If so, its copies of large snapshots are *overflow copies,* and the log keeps no room for their successors. The store tells the log server by an empty file beside each, which it writes before the copy gets its name, and corrects when the replicas change.

| rejected | |
|---|---|
| Keep room for one more, and not two, unless the disk is shared | It would have cured these disks. On smaller ones writes would stop as before. |
| A store refuses any copy that would leave the log short | These disks would have taken none, so the snapshot would have had one copy. |
| An overflow copy takes at most half of the free room, as in the unreleased 0.5.0 | On smaller disks that too leaves a snapshot with one copy, where a second would fit. |

**Test.** `test_a_lost_whole_copy_leaves_the_log_its_room` in `tests/snapshots/test_placement.py`, on real stores. We did not repeat the run on real machines.

**Cost.** If a worker stays lost, and no log node can take the next snapshot, the log grows until writes are refused. They go on once the worker is replaced.
