# A clock that is put right after `up` stays wrong in the log

**Open.** **Found by.** The tester of the fixes to the connectors and the clock. It came with [the fix for jumps](known_k1_one_clock_expires_edges.md).

**How it shows.** All log nodes start on one machine whose clock is wrong, and it is then put right.
- If it was 20 s ahead, the log's stays so. With `within` of 15 s, an edge that gives its true time is acknowledged and dropped.
- If it was 2 h behind, edges get default times that are 2 h old. With `within` of 1 h, the next `down` and `up` expires them, however new they are.

**Cause.** Every jump of the only machine's clock is taken for an error.

**Why it stays.** A wrong start and a right jump give the same readings as a right start and a wrong jump. Following a wrong one ahead expires all edges at once, which is worse.
Asking the kernel whether its clock is synchronised could tell some cases apart. So could an operator, if writes were refused until then. Neither has been tried.

**Test.** `test_the_only_machines_clock_is_followed_once_it_has_been_put_right` is expected to fail.
