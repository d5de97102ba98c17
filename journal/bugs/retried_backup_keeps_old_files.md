# A backup that began again kept files of its first attempt

**How it showed.** It was found by reading. An attempt converted two of three partitions and began again, by when the cluster had
one worker. The backup had the second partition's edges twice.

**Found by.** The review of `4293658`.

**Cause.** Files are named by partition, and an attempt only overwrote those that it had too.

**Fix.** Each attempt begins by emptying the draft.

**Test.** `test_a_backup_begins_afresh_when_the_cluster_has_shrunk[while converting]` in `tests/cluster/test_backup.py`.
