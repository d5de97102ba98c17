# A connector showed no lag before it had asked the cluster

**How it showed.** `test_a_restored_cluster_goes_on_from_its_backup_whatever_the_group_has_read_since` failed once in CI. It waits for a lag of 0, and the last record had not been applied.

**Cause,** by reading. While a partition is being opened, its lag is counted from the group's committed offset, so that it rises during an outage. A restored cluster is behind that offset. Only the metric was wrong.

**Fix.** Until the cluster has answered, a partition has a lag only if that is above 0. The test is unchanged.
