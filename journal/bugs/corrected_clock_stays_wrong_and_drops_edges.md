# A clock that was set right was ignored, and later edges were lost

[The fix for one wrong clock](known_k1_one_clock_expires_edges.md) made it.

**How it showed.** A cluster on one machine started with a wrong clock, which was then set right. If it had been 20 s ahead, the log's clock stayed so for ever, and with `within` of 15 s every edge with its true time was dropped.
If it had been 2 h behind, new edges were dated 2 h early, and expired at the next `up`.

**Found by.** The tester of the fixes to the connectors and the clock.

**Cause.** We took every jump for the error. It may as well be the correction, and one machine cannot tell which.

**Fix.** A small jump is followed, in either direction. [A leap holds the clock](../a-leap-of-the-only-clock.md) and refuses writes, until `graphtide accept-clock`. Before that, the earlier of the two times held, so a right jump ahead needed a restart.

**Test.** `test_a_smaller_jump_is_followed_and_once_it_is_undone_the_clock_waits` and `test_an_accepted_leap_is_followed_and_the_next_is_held_again`, in `tests/log/sequencer/test_timekeeping.py`.

**Cost.** A small jump ahead that is wrong expires edges early by its size.
