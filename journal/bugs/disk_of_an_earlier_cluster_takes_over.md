# One log disk from before a restore destroyed the restored cluster

**How it showed.** A fleet was restored, and later one log node's folder was put back from a copy that had been made before that. The node
became JetStream's metadata leader, and sound nodes replaced their streams by the old cluster's. Nothing could be read or written again.

**Found by.** A tester of the operator's tools.

**Cause.** The gate compared terms and entries, and never asked whether two disks held the same log. Every log has a Raft group
`_meta_`, and an older cluster has usually seen more elections.

**Fix.** The streams' groups have random names, so they tell one log from another, also in clusters of earlier releases. A node that shares
none with a peer, which has others, does not start. If both peers hold one log, it moves its files aside and is refilled. If it is one
against one, both wait, and `status` says why.

**Test.** `tests/log/nats/test_other_logs.py`.

**Cost.** The files that were set aside take room until an operator deletes them.
