# Late datagrams made a log node discard a sound copy

**How it showed.** With UDP to it 12 s late, a node trimmed its streams with the others, found that
it lacked records which they had held before, and emptied its disk: six times in 100 s.

**Found by.** The review of `4293658`.

**Cause.** The search for holes counted on a peer's holdings being newer than its own of 3 s ago,
because they had arrived later.

**Fix.** A peer's holdings count only if it looked after hearing a heartbeat that was sent well
after the sample they are compared with. The same goes for verifying a copy, and for the evidence
that a copy can go.

**Test.** `test_a_trim_is_no_hole_while_the_peers_are_heard_late` and
`test_holdings_from_before_the_start_verify_nothing` in `tests/log/nats/test_inspection.py`.
