# Old log nodes that reach none of the new ones captured clients

**Closed: [a restore needs new tokens](../copies-and-restores.md).** A client with the old token is a client of the old cluster, and no design can change that.

**How it showed.** A fleet had its log on `a`, `b` and `c`, and was restored on `a`, `d` and `e`. The old nodes were cut off from the new ones, but not from the clients.
They are a majority of the old log, and acknowledged writes that the restored cluster never got: those of new clients with the old addresses, and of one that had kept running.
With one old node, 6 of 12 new clients could not write.

**Found by.** A tester of [the fix that stops such a node](old_log_node_captures_nodes.md).

**Cause.** A process bound itself to the cluster of whichever server answered first. It ignored another cluster at one of its addresses for as long as its own answered,
since it could not tell which had replaced which.

**The first fix,** since deleted. The description says when the cluster was founded. So does a backup, and what is restored from it counts as later even if the clock is behind.
A newcomer asks all its addresses, and joins the latest cluster. A process that is bound raises `AnotherCluster` once any address leads to a later one. A majority of the addresses would not do: two old nodes are one.

**Why the rest cannot be fixed.** Take `b`, `c` and a client, none of which hears from `a`, `d` or `e`. In one history `a` has crashed, and the write must be acknowledged within 4 s.
In another, the cluster has been restored. The three have received the same messages in both, so they do the same in both. An answer from `a` that is late
is, until it comes, no answer, so any wait for it has the same gap. Nor can the restore fence them: it reaches neither, and must work when both are lost for good.
A lease from outside the log would make that its single point of failure. Switch the old nodes off.

**Second fix.** The proof needs one client's settings to fit both clusters. With new tokens they never do, so promise 1 holds for each cluster, under any cut.
If a token is used twice all the same, a process that meets two identities uses neither, and no clock decides.

**Test.** `test_old_nodes_acknowledge_nothing_to_a_client_of_the_restored_cluster` in `tests/log/nats/test_other_logs.py`, for all 63 sets of nodes that a client can reach.
It replaces the expected failure, which asked for what the proof rules out. `test_a_backup_is_not_restored_under_a_token_that_it_has_had` in `tests/cluster/loading/test_loading.py`.

**Cost.** Tokens must be handed out again after a fleet's restore. Connecting takes one more request of each server, and 0.25 s more while an address neither answers nor refuses.
