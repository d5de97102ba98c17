# Workers and clients hung on a log node that had outlived a restore

**How it showed.** A fleet had its log on `a`, `b` and `c`. While `c` hung it was restored on `a`, `b` and `d`, and its workers were left running.
Then `c` went on. Of 20 new clients with the old addresses, 9 could not write. A worker that restarted printed nothing, and never served again.

**Found by.** A tester of [the fix that keeps such a node out of the new log](old_log_node_returns.md).

**Cause.** A process binds itself to the cluster of whichever server answers first. The server of `c` still ran, and gave the old description,
which takes no majority. All else does, so the process waited for ever.

**Fix.** An echo now carries the routes' login. A node to which no peer speaks, and whose pings come back with another login, has been left out.
It stops its server until a peer speaks to it again. Whoever was bound to it then meets the new cluster, as after any restore.

So does the store beside it, which has the same name as that of `d`. A log node's store therefore takes its name from another address only while its
own node's server runs. Until then it answers no survey either: `status` took its answer for that of `d`, and missed a copy.

Binding only through a majority was rejected: a client could then not begin to read while the log has none.

**Test.** `test_a_node_that_outlived_its_cluster_stops_its_server_for_good` and `test_a_store_takes_its_name_from_another_only_beside_a_running_server`
in `tests/log/nats/test_other_logs.py`.

**Cost.** Echoes have one more field. The store of a log node that has moved is found only once that node's server runs.
The rule missed two old nodes that hear each other, and [was replaced](two_old_log_nodes_go_on.md). A node that reaches none of the new ones
[still cannot learn this](unreached_old_log_node_captures_clients.md).
