# A cut of TCP alone was not noticed

**How it showed.** With a leader's TCP to its peers blocked and its UDP not, writes stopped for 5 to
10 s, where a whole cut costs one.

**Found by.** The review of `4293658`.

**Cause.** Log nodes judged each other only by datagrams, so nobody called an election or advised
the clients.

**Fix.** Each node also sends beacons of 9 KiB through its server. A peer from which neither a
beacon nor an entry has come for 12 of its heartbeats, while both servers answer, counts as cut off.
Three such cuts then stopped writes for 1.8 to 2.3 s.

**Test.** `tests/log/nats/test_routes.py`, and a cut of one link's TCP in
`test_real_nodes_give_up_leading_and_are_named`.

**Cost.** 46 KB a second on each route, in each direction.
