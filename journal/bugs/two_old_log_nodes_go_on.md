# Log nodes that had been replaced went on acknowledging writes

**How it showed.** A fleet had its log on `a`, `b` and `c`. While `b` and `c` hung it was restored on `a`, `d` and `e`. Then they went on. Of 12 new clients
with the old addresses, over half had their writes acknowledged by the old log.

Without a restore, the name of `c` was moved to `d` while `c` only hung, which [the documents](../../docs/deployment.md) warn against. The network was later cut
between `a` and `d` on one side, and `b` and `c` on the other. Both sides acknowledged different batches at positions 605 to 607.

**Found by.** A tester of [the fix for one old node](old_log_node_captures_nodes.md).

**Cause.** A node guessed that it had been replaced from two signs: all its peers were silent, and one used another login. Two old nodes speak to each other,
and moving a name changes no login.

**Fix.** It is now told. A ping names its sender and says how long that has run. The echo says whether another process has answered under that name since then,
so a node's own earlier run never counts. A node stops its server while either peer says so, and no longer trusts its disk.

**Test.** `test_two_nodes_that_outlived_their_cluster_do_not_keep_it_going` in `tests/log/nats/test_other_logs.py`, and the last in `tests/log/nats/test_presence.py`.

**Cost.** Pings have four more fields, and echoes one. If one log node's address is given to a log node of another cluster with the same token, the other two
take that for a restore, and stop until their own third node is back. A node that wakes runs until its next ping is returned, which takes about 0.1 s.
