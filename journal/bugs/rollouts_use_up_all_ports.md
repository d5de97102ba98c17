# Rollouts used up all ports

**How it showed.** Each new worker took one of 1,596 blocks for good, so in the end every `resize`, `rollout` and new `up` of that
user failed.

**Found by.** The review of `4293658`.

**Cause.** A reservation lasted as long as the cluster's configuration file.

**Fix.** When nodes are removed, and at every `up`, a cluster releases the blocks that none of its nodes has. That also frees
those which earlier releases left. `up` renews the reservations of a folder that has been moved.

**Test.** `test_the_ports_of_a_retired_replica_are_released` in `tests/cluster/test_overtaking.py`.
