# Workers that outlived their log overwrote the restored graph

**How it showed.** A fleet's log nodes were wiped, and a backup was restored with the same token. A worker that had kept running
saved its old graph into the new catalogue, and then crashed at every start. A client that had kept running would have written
into the new cluster.

**Found by.** The review of `4293658`.

**Cause.** Nothing told one log from another, and every process reconnects for ever.

**Fix.** The description holds a random identity, and reading it binds the connection. A bound connection uses a new link only
once that has shown the same identity, and drops a link that announces another. Its requests then raise `AnotherCluster`: a node
restarts and joins the new cluster, and a client fails. Greetings to workers and relays name the partitioning key, for a client
that cannot reach the log. So does a `seen` token.
Stores keep what is not their cluster's. A save checks the identity once it has its upload id, in case the
streams were deleted under servers that kept running.

**Test.** `test_nothing_that_outlives_the_log_acts_on_the_restored_cluster` in `tests/cluster/test_identity.py`,
`test_a_connection_ends_when_another_cluster_is_founded_on_servers_that_kept_running` in `tests/log/test_registry.py`, and the
case `cluster` in `tests/node/reads/test_serving.py`.

**Cost.** A link that is made again is used one read of the registry later, and not while no copy of the registry answers.
