# A worker that alone could not reach S3 never loaded, and was never replaced

**How it showed.** One machine loses its route to the bucket, and its worker restarts. It kept its assignment and retried for ever, so its
partition was unavailable while a spare that reached the bucket stood idle. `status` said only that the partition lacked fresh rows.

**Found by.** A tester of the fixes for stragglers, from a lead of their author.

**Cause.** After a failed download, a worker [tested only its links to its peers](worker_that_cannot_load_is_never_replaced.md).

**Fix.** A worker whose downloads fail is named, as `cannot load`. It asks to be replaced if it cannot list the bucket and read 64 KiB. Every
spare makes the same test before any takeover, so an outage of S3 or a corrupt snapshot replaces nobody. The holder must also fail again after the
spare has passed, or the end of an outage would evict it. If the successor cannot load either, it does not ask for 5 minutes.

**Test.** `tests/node/worker/stragglers/test_bucket.py`, and `test_a_worker_that_reaches_its_peers_and_never_its_snapshot_is_named` in
`test_watch.py` beside it.

**Cost.** Two requests to S3 for each test, and one test for each load. While a spare [cannot read from S3](slow_s3_holds_back_every_spare.md), it replaces no straggler. log-6 gains the cause.
