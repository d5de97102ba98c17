# A misnamed log node took back another's answer at a gate that was open

**How it showed.** `log-1` came back with an old copy of its disk. `log-0`, which alone held the last writes, answered it and went down. `log-2`, which was behind, answered too.
`log-2` was then restarted with the log's hosts in another order, as `log-0`, and again with the right list. When we vouched for its disk, which was no old copy,
the two elected a leader without 31 acknowledged batches. Writes did not resume even when `log-0` returned.

**Found by.** A tester of [the fix for a node that answered twice](mended_log_node_answers_twice.md), after its author had suspected it.

**Cause.** A peer may lower its own answer, since its server may drop entries that its disk showed. The gate went by the name, so the short log of `log-2` lowered the answer of `log-0`.

**Fix.** Once both answers are in, the gate hears the peer at each address only under the name that it answered with. In the same steps, `log-1` now waits for `log-0`, and nothing is lost.

**Test.** `test_a_peer_that_takes_the_others_name_does_not_lower_an_open_gates_floor` in `tests/log/nats/test_rejoin.py`.

**Cost.** If both peers answered under each other's names, and are then mended, neither can lower its answer until this node's server restarts.
