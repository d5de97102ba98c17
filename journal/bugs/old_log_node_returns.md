# A log node that outlived a restore wrecked the restored cluster

**How it showed.** A fleet had its log on `a`, `b` and `c`. While `c` hung, it was restored on `a`, `b` and `d`, with the same token. Then `c` went
on. Sequencers and a worker reported that the log had been rolled back, and nothing could be read, even after `c` was switched off.

**Found by.** A tester of the operator's tools.

**Cause.** A running server dials its routes again, and their login depended only on the token. It passes no gate, so
[the comparison of disks](disk_of_an_earlier_cluster_takes_over.md) never saw it. Its node's datagrams were taken for those of `d`, which has
the same name. And the sequencer and the store beside it were bound to no identity.

**Fix.** Each way in is closed.

- The routes' login is drawn at random, and kept only in memory. A node that starts takes the one that its peers use, so it changes only when
  all three have stopped, as in a restore. If nodes ever differ, the fewest servers restart, and first compare their logs with their peers'.
- A node listens only to a process that returns its pings, and it pings only its own peers.
- Every sequencer and store ends with its cluster.
- A connection that is bound to a cluster now also checks the links that it had opened before. The addresses `a`, `b` and `c` lead to two logs.

A login from the list of hosts would have broken fleets that spell the list differently. With one for each node, only one end could dial after
a restart. One that is kept on disk could be lost, damaged or old.

**Test.** Those on routes, logins and clusters in `tests/log/nats/test_other_logs.py`, and the last in `tests/log/nats/test_presence.py`.

**Cost.** A log node that starts is heard only after one exchange of pings, which go out every 0.1 s. Each connection makes one more request of each server, once.
Presences and echoes have one more field. After a start by `trust-this-disk`, a server may restart once: with the third node dead, writes then returned after a median
of 5.5 s instead of 4.2. A restart of all three took 5.8 to 7.2 s instead of 4.8 to 6.0, in a few runs.

That left the old node's server running, and let its store take the name of `d`'s. [Both were fixed later](old_log_node_captures_nodes.md).
