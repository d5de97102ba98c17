# A crash during a refill stopped writes for 35 s

**How it showed.** The leader crashed and came back while a follower still had an empty disk. Writes
waited for 34 to 37 s.

**Found by.** The review of `4293658`.

**Cause.** The returning node waited for the other two to elect a leader, which an empty voter
cannot help with, until the gate's 30 s had passed.

**Fix.** It starts as soon as both have said what their disks hold, and votes for any log that
reaches that: see [the gate](../votes-and-floors.md). In nine runs, writes then waited 3.1 to 5.5 s.

**Test.** `test_a_node_that_crashes_while_another_is_still_empty_does_not_wait_for_it` in
`tests/log/nats/test_wrong_disks.py`.
