# When a leader's connections were reset, writes could stop for over 4 s

**How it showed.** We reset the TCP connections of the order stream's leader, as a firewall may. On busy cores, writes stopped for 4.1 to 5.1 s in 6 of 35 faults.

**Found by.** A tester of the log.

**Cause.** A server makes a lost route again after a second, and by then [it counts as stalled](one_large_batch_on_a_slow_link_stops_all_writes.md). So the leader
handed over while nobody could hear it. Its node meant to pause it next, but had come to take both peers for cut off. The election was called 1.2 s later,
and the old leader often won that, slowly. Calling it sooner did not help.

**Fix.** A lossy node with a stalled route asks for no handover of its own, and pauses its server at once. The longest gap was then 2.6 s in 56 faults.

**Test.** `test_a_leader_whose_routes_are_stalled_is_paused_and_sends_no_handover_into_them` in `tests/log/nats/test_leadership.py`.

**Cost.** Where that handover would have got through, there is an election instead, unless a peer's request arrives first.
