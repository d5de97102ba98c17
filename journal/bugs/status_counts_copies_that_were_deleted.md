# `status` counted copies that had been deleted

**How it showed.** A snapshot's three files were deleted under an idle cluster. `status` stayed healthy, and the next restart lost the
graph.

**Found by.** The review of `4293658`.

**Cause.** A store remembered which copies it had verified, and never looked again. A worker saved only when its position had moved.

**Fix.** A copy stays verified only while its file's inode, size and time are the same. Each worker looks for its snapshot's copies every 2
s, or less often beyond 50 workers. With fewer than two, it saves another at once, and a manifest takes one at the same position in place of
the one that was found wanting.

**Test.** `tests/snapshots/test_snapshots.py` deletes and changes files behind their stores. `tests/e2e/test_lost_snapshots.py` deletes an
idle cluster's snapshot, and restarts it.

**Cost.** Three short connections for each look.
