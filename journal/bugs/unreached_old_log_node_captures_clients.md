# Old log nodes that reach none of the new ones captured clients (partly open)

**Fixed for every client that reaches a new node. For the others no fix is possible, and it is open.**

**How it showed.** A fleet had its log on `a`, `b` and `c`, and was restored on `a`, `d` and `e`. The old nodes were cut off from the new ones, but not from the clients.
They are a majority of the old log, and acknowledged writes that the restored cluster never got: those of new clients with the old addresses, and of one that had kept running.
With one old node, 6 of 12 new clients could not write.

**Found by.** A tester of [the fix that stops such a node](old_log_node_captures_nodes.md).

**Cause.** A process bound itself to the cluster of whichever server answered first. It ignored another cluster at one of its addresses for as long as its own answered,
since it could not tell which had replaced which.

**Fix.** The description says when the cluster was founded. So does a backup, and what is restored from it counts as later even if the clock is behind.
A newcomer asks all its addresses, and joins the latest cluster. A process that is bound raises `AnotherCluster` once any address leads to a later one. A majority of the addresses would not do: two old nodes are one.

**Why the rest cannot be fixed.** Take `b`, `c` and a client, none of which hears from `a`, `d` or `e`. In one history `a` has crashed, and the write must be acknowledged within 4 s.
In another, the cluster has been restored. The three have received the same messages in both, so they do the same in both. An answer from `a` that is late
is, until it comes, no answer, so any wait for it has the same gap. Nor can the restore fence them: it reaches neither, and must work when both are lost for good.
A lease from outside the log would make that its single point of failure. Switch the old nodes off.

**Test.** In `tests/log/nats/test_other_logs.py`: `test_old_nodes_that_reach_no_new_one_lead_no_newcomer_to_their_log` and the two after it.
`test_two_old_nodes_acknowledge_nothing_to_one_who_reaches_no_new_one_either` is expected to fail. The case itself was run again, with each node in a network namespace.

**Cost.** The description and a backup's manifest have one more field. Connecting takes one more request of each server, and 0.25 s more while an address neither answers nor refuses.
A later cluster with the same token at one of a client's addresses is taken for a restore, as the log nodes already take it.
A restore by loaders, or from anything but a backup, relies on the clock of the machine that runs `init`. Two clusters that earlier releases made have no order.
