# A worker that alone cannot reach S3 never loads, and is never replaced

**Open.**

**How it shows.** One machine loses its route to the bucket, and its worker restarts. It keeps its assignment and retries for ever, so its
partition is unavailable while a spare that reaches the bucket stands idle. `status` says only that the partition lacks fresh rows, and the
worker's `output.log` says `cannot load partition`. Mend the route, or stop that node, and a spare takes over.

**Found by.** A tester of the fixes for stragglers, from a lead of their author.

**Cause.** After a failed download, a worker [tests only its links to its peers](bug-worker_that_cannot_load_is_never_replaced.md).

**What is left to try.** Nothing was tried. A worker whose downloads keep failing could ask to be replaced, for a cause of its own. A spare
would first have to find that snapshot in the bucket. Otherwise an outage of S3 would pass the assignment from one to the other for as long
as it lasted.

**Test.** `test_a_worker_that_reaches_its_peers_and_never_its_snapshot_is_named` in `tests/node/worker/stragglers/test_watch.py` is expected
to fail.
