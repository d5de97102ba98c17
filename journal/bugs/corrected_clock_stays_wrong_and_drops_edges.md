# A clock that was set right was ignored, and later edges were lost

**Fixed in part:** a right jump ahead still needs a restart. [The fix for one wrong clock](known_k1_one_clock_expires_edges.md) made it.

**How it showed.** A cluster on one machine started with a wrong clock, which was then set right. If it had been 20 s ahead, the log's clock stayed so for ever, and with `within` of 15 s every edge with its true time was dropped.
If it had been 2 h behind, new edges were dated 2 h early, and expired at the next `up`.

**Found by.** The tester of the fixes to the connectors and the clock.

**Cause.** We took every jump for the error. It may as well be the correction, and one machine cannot tell which.

**Fix.** Do what is safe in both cases. The earlier of the two times holds, so a jump back is followed, and the log's clock waits for it. While the wall clock is over a minute ahead, writes are refused. Asking the kernel whether its clock is synchronised could tell some cases apart, and has not been tried.

**Test.** Three in `tests/log/sequencer/test_timekeeping.py`, from `test_the_only_machines_clock_is_followed_back_and_then_forward_again` on. The last test there has the expected failure.

**Cost.** With `keep`, a real clock and all log nodes on one machine, a right jump ahead of over a minute stops writes until `down` and `up`. After a smaller one, default times are early by as much until then.
