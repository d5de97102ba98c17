# An old log node that reaches none of the new ones still captures clients

**This bug is open.**

**How it showed.** A fleet had its log on `a`, `b` and `c`, and was restored on `a`, `b` and `d` while `c` hung. Then `c` went on, cut off from the log nodes but
not from the clients. Of 12 new clients with the old addresses, 6 could not write. Two old nodes that are cut off together are a majority of the old log,
and would acknowledge writes, [as they did before they could be told](bug-two_old_log_nodes_go_on.md).

**Found by.** A tester of [the fix that stops such a node](bug-old_log_node_captures_nodes.md).

**Cause.** A process binds itself to the cluster of whichever server answers first.

**What was tried.** Old nodes now stop once any new one tells them to. One that hears none sees just what a rightful node sees when it is cut off, and two such nodes
must go on serving. So no rule in the log nodes can fix this. A client could wait for a majority of its addresses, but two old nodes are one, and
no client could then begin to read while two log nodes are down. Switch the old nodes off.

**Test.** `test_an_old_node_that_reaches_no_new_one_leads_no_newcomer_to_its_log` in `tests/log/nats/test_other_logs.py` is expected to fail.
