# A backup failed if a resize ended while it was copying

**How it showed.** It asked for deleted snapshots until its timeout, and then blamed the stores.

**Found by.** The review of `4293658`.

**Cause.** It never looked at the topology again.

**Fix.** It watches the topology while it copies, and begins again once its layout has been dropped.

**Test.** `test_a_backup_begins_afresh_when_the_cluster_has_shrunk[while copying]` in `tests/cluster/test_backup.py`.
