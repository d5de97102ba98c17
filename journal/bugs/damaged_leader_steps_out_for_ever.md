# After a power loss, one damaged disk stopped the log for good

**How it showed.** All three log nodes were killed under load, and a stream's files were damaged on one. In 3 of about 40 such
trials some stream never had a leader again. If that was `order`, no write was saved until an operator created `trust-this-disk`.

**Found by.** A tester of the log, with random damage.

**Cause.** A leader is often one entry ahead, so [the others vote only for its log](../votes-and-floors.md). Two things kept it from
winning. A node that found a bad file stopped its server to be refilled, before the election; a refill needs leaders, so it started
and stopped again every 11 s. And a server whose stream lacks what its Raft snapshot names never stands, yet its node went on
answering with that log.

**Fix.** A suspect stays until both peers are through their gates. A node whose server says that it lacks records, in a group whose
last entry it made itself, answers with no entries, as for a damaged Raft log. That is proof and no guess: a leader had all the
records, so this is the one wrong disk. A follower that lacks records may only have been catching up, and keeps its claim.

**Test.** `test_after_a_power_loss_nobody_waits_for_the_longest_log_if_its_stream_is_lost` in `tests/log/nats/test_wrong_disks.py`, and
`test_a_suspect_stays_while_a_peer_may_vote_only_for_its_log` in `tests/log/nats/test_inspection.py`.

**Cost.** The server takes 5 s to say so, which that stream then waits longer for its leader. One more of its lines is relied on.
