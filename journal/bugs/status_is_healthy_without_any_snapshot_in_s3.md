# `status` was healthy with no snapshot in S3

**How it showed.** The only snapshot was deleted from the bucket, after the log had been trimmed. `status` and `up` said healthy, and the
next restart lost the graph. They said so during outages of S3 too.

**Found by.** The review of `4293658`.

**Cause.** Nobody looked in the bucket.

**Fix.** Each worker lists its snapshot's objects every 2 s, or less often beyond 50 workers, and saves another at once if any is missing.
The snapshot counts only while a worker has seen it within four looks. Workers look because whoever runs `status` may have no keys.

**Test.** `tests/snapshots/test_snapshots.py` deletes one part under a watch. `tests/e2e/test_lost_snapshots.py` deletes an idle cluster's
snapshot, and restarts it.

**Cost.** One LIST request for each look.
