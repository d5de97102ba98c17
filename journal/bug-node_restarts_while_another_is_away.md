# A log node that restarts while another is away stops writes

**Open.** It is what remains of [a wider bug](bug-restart_while_a_log_node_is_gone_stops_the_log.md), and takes two faults.

**How it shows.** One log node is away, and all of another's processes restart. Writes stop until the first returns, or an operator
[vouches for the second's disk](../docs/log.md#when-a-log-node-does-not-start). `status` says so.

**Found by.** The review of `4293658`, and the check of the promises.

**Cause.** The node cannot know that its disk is not an old copy. If it is, the absent node may be the only one that has an acknowledged write.
The two cases look the same to both nodes that are up, and [going on after a timer](bug-old_disk_joins_after_30_s_and_loses_writes.md) lost writes.

**Test.** `test_a_node_starts_by_itself_without_one_that_is_gone` is expected to fail.
