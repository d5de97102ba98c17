# Late datagrams let an old disk vote

**How it showed.** With UDP to one log node 12 s late, that node came back with an old disk, heard
that both peers were up to date, and started. 50 acknowledged writes were lost.

**Found by.** The review of `4293658`.

**Cause.** A presence was dated by its arrival.

**Fix.** Heartbeats count from a random number, and whatever a node reports comes with the
heartbeats that it had heard before it looked. The gate takes only what was found out after its own
question.

**Test.** `test_a_server_starts_only_on_new_answers_from_both_peers` in
`tests/log/nats/test_rejoin.py`. The model there delays and repeats presences, and finds out a gate
that believes them.

**Cost.** A start takes one more round trip, however long that is.
