# A whole copy had no snapshot on its disk, long after room had returned

**How it showed.** A worker's disk was short of room just as a snapshot was saved. After a kill the worker had to fetch all of it, and could not start while S3 was away.
That may be why a killed copy took 146 s in [the rehearsal for whole copies](../runs/whole-copies.md).

**Found by.** The tester who checked a record of clients' requests.

**Cause.** A snapshot was noted as cached once it had been offered to the cache, even if there was no room or a write had failed.

**Fix.** The worker tries again whenever the cache has no file of the snapshot. A cache that fails is deleted, so a lack of room, a failed write and an operator's `rm` are one case.

**Test.** `test_a_snapshot_is_cached_once_the_disk_can_take_it` in `tests/snapshots/test_streaming.py`.

**Cost.** One `stat` every 2 s. A worker whose disk keeps failing fetches parts in vain, with 20 s between tries.
