# A resize handed over to workers that were too small

**How it showed.** Three workers at 81% were resized to one. The command succeeded, the old workers were deleted, and every addition was then refused.

**Found by.** A review of snapshots and resizing.

**Cause.** The handover asked only whether the new workers were fresh.

**Fix.** It waits until each has measured its memory. If one has no room, and still has none 3 s later, the new replicas are withdrawn. A step from
full workers to less full ones is still allowed. A rollout takes the same path.

**Test.** `test_a_rollout_to_workers_that_are_too_small_is_withdrawn` in `tests/cluster/test_replacing.py`.

**Cost.** A worker's status has its room.
