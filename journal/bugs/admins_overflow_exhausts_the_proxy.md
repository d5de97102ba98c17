# A crowd of admins used up the proxy's descriptors

It came with [the forwarder](strangers_exhaust_the_log_servers.md), and is the lesser bug, since it takes the admin token.

**Found by.** The second tester of the forwarder.

**How it showed.** With a hard limit of 512 descriptors, 367 of 400 admins were served, and a new writer got `Unavailable`. Connected writers went on. 0.7.0 served all 400. It was not shown at a larger limit.

**Cause.** The forwarder takes a quarter as many admins as it has descriptors. The proxy passed the others on, at two descriptors each, and with no bound.

**Fix.** They count against the proxy's one bound on connections, as readers and writers do. When it is reached, the role and address that hold the most lose a connection.
So a crowd of admins shuts out no reader or writer, and no admin at another address, such as a worker that restarts. The bound is now two fifths of the descriptors, where it was a third.
With 400 admins arriving at 13 a second, 398 and the new writer were served. 0.8.0 served 366, and no new writer. Each figure is from one run on four cores.

**Test.** `test_more_admins_than_a_node_has_descriptors_for_shut_out_no_reader_or_writer`, in `tests/log/nats/test_forwarder.py`.
It replaces an expected failure that passed without TLS. That one lowered the limits of running processes, which had already set their bounds by the old limits. The new one starts a node under the limit.

**Cost.** A log node holds admins up to 65% of its limit on descriptors: a quarter at the forwarder, and two fifths at the proxy. Before, it held 72%, and was then closed to all.
Beyond that, the crowd's connections are dropped and made again. Each client has one to each of the three nodes, and needs only one.
That costs CPU. In those runs a connected writer's slowest write took 0.73 s, against 0.26 s. At 40 admins a second, only 299 were served.

**Options.** 0.7.0's number cannot be had again. Whoever checks a login must keep two descriptors for that connection, since the NATS server cannot be handed a socket.
Refusing the newest admin would have kept a restarted worker out.
