# A bucket that refused deletes failed `resize`, `rollout` and `up`

**How it showed.** The commands did all their work, and then ended with the bucket's error. After `down` had met a resize, the next `up` failed too, and stopped the cluster again.

**Found by.** The tester of resizing.

**Cause.** Their last step sweeps the layouts that were dropped, and its error became the command's. A load ended in the same way.

**Fix.** Both now call `sweep_dropped_layouts`, which only warns. The record of what is left stays, so the next `resize` deletes it.

**Test.** `test_a_resize_ends_well_though_the_old_sizes_snapshots_cannot_be_deleted` in `tests/snapshots/test_leftovers.py`.

**Cost.** None.
