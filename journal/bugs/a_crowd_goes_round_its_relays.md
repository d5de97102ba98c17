# Clients that went round slow relays kept nearly all reads failing

**How it showed.** 83 clients began to read from 940 workers through 12 relays. They got 2% of their ids, and ended two minutes late. Their machines were full, and workers dropped connections that had not greeted them in time.

**Found by.** The second rehearsal of a large sharded cluster.

**Cause.** A client asked a worker itself when no relay had brought its rows for 0.4 s, and all workers when a stretch had no relay up. In a crowd that is tens of thousands of TLS handshakes, which make the relays later still. The links were then kept for ever.

**First fix.** Where relays times workers exceed 4,096, clients stay with the relays, and call at most two new ones of a stretch at a time. With eight teams or more they do not try relays of other stretches, which would each have to link to those workers too.
The last two parts are by reasoning: the rehearsal had one team.

In such a cluster, reads of a partition then failed while all its relays were down, even for a lone client. The tester of the fixes to reads pointed out that this broke a promise.

**Fix.** There, a client now goes round its relays again, but links to at most 32 new partitions a second, in random order. That rate is by reasoning: in the rehearsal each worker would have had three handshakes a second.

**Test.** `test_a_crowd_goes_round_its_relays_no_faster_than_its_budget`, `test_a_lone_client_of_a_large_cluster_goes_round_its_dead_relays` (a strict expected failure before), and `tests/client/test_link_budget.py`. The rehearsal has not been repeated.

**Cost.** With every relay of 940 workers dead, a client needs 30 s to reach them all.
