# Clients that went round slow relays kept nearly all reads failing

**How it showed.** 83 clients began to read from 940 workers through 12 relays. They got 2% of their ids, and ended two minutes late. Their machines were full, and workers dropped connections that had not greeted them in time.

**Found by.** The second rehearsal of a large sharded cluster.

**Cause.** A client asked a worker itself when no relay had brought its rows for 0.4 s, and all workers when a stretch had no relay up. In a crowd that is tens of thousands of TLS handshakes, which make the relays later still. The links were then kept for ever.

**Fix.** Where relays times workers exceed 4,096, clients stay with the relays, and call at most two new ones of a stretch at a time. With eight teams or more they do not try relays of other stretches, which would each have to link to those workers too.
The last two parts are by reasoning: the rehearsal had one team.

**Test.** `test_a_crowd_stays_with_its_relays_though_all_fail`.

**Cost.** In such a cluster, reads of a partition fail while all its relays are down or cut off from it, even if the client could reach the worker.

**Open.** That cost breaks the promise that clients go round relays, even for a lone client, as the tester of the fixes to reads pointed out. We keep the fix, since the old bug needed no fault.
A budget for direct links should replace the limit. `test_a_lone_client_of_a_large_cluster_goes_round_its_dead_relays` is expected to fail.
