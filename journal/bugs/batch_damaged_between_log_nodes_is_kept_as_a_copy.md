# A record that was damaged between log nodes was kept as a sound copy

**Found by.** The tester who checked a record of requests against the promises.

**How it showed.** In a cluster without TLS, one log machine's link flipped bits in a way that TCP's checksum misses. `status` stayed healthy.
When that machine later lost its disk, acknowledged batches were gone, and a restarted worker was stuck for good.
One flipped bit in a cut, on its way to one follower, stopped the log as rolled back once that follower led.

**Cause.** Raft's replication has no checksum. A follower gives whatever arrives a fresh checksum of its own, so scrubbing finds nothing.

**Fix.** The routes between log servers always use TLS, whose records have checksums. Damage breaks the connection, and Raft sends the entry again. That covers the registry and Raft's own messages too.
The key comes from the admin token, as with `--tls`, so nothing has to be set. A cluster without TLS does not check its peers' host names, so all addresses that worked still do.
Only a log whose nodes are all at `127.0.0.1` goes without, since it has no network.

**Test.** `test_routes_have_the_checksums_of_tls_even_in_a_cluster_without_it`, in `tests/log/nats/test_forwarder.py`.
The tester's scripts look for a record's bytes in the packets, and no longer find them. So we flipped a bit in 6 of the encrypted packets instead: all 30 batches survived the loss of the sender's disk.

**Cost.** Such a cluster's routes cost what those of one with TLS do: see [the forwarder's table](strangers_exhaust_the_log_servers.md). Copies that an earlier release stored damaged stay so until they are trimmed.

**Options.** The scrubber could check each record's own checksum. But it finds damage only after the acknowledgement, and a batch's checksum is in another stream.
