# Three seconds of throttling ended a load from S3

**Found by.** A review, with a mock of S3.

**Cause.** The download had only the library's three quick retries, and not [the patience of snapshots](s3_throttling_restarts_a_transfer.md).

**Fix.** Every listing and range has that patience: about 30 s at first, and 10 s more for each request that has succeeded, up to 10 minutes. A refusal, such as a wrong key, still fails at once.

**Test.** `test_throttling_is_outlasted` in `tests/cluster/loading/test_download.py`.

**Cost.** An endpoint that cannot be reached is reported after about 30 s.
