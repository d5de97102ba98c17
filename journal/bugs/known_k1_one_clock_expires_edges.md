# One machine's wrong clock expired every edge

**How it showed.** After a plain `up`, the wall clock was 40 days ahead for 3 s. All edges were gone, and new ones with their true times were dropped.

**Found by.** The review of 0.4.0, by reading. The tester of time reproduced it.

**Cause.** The log's clock moved to any time that two log nodes had reached, though all three read one clock.

**The first fix.** Each node counts the time by `CLOCK_BOOTTIME`. It follows a jump of its wall clock, in either direction, only as far as a machine with another boot id has gone.
A sequencer that restarts takes up the count of another on its machine. Differences of under a second are followed, but correct the count by only a millisecond in each agreement.

**Options.**
- The refused 0.5.0 ignored only jumps ahead of over 10 s, so smaller ones added up. Its nodes told each other when their machine had booted, which is wrong if they are in different time namespaces.
  Its first version also ran fast by the gaps between the answers. Here each node counts for itself, and the tests' nodes answer 15 ms apart.
- Refusing writes during a jump. Going on expires nothing early, and the table of faults says that a moved clock does nothing.
- Keeping the count on disk, so that it outlasts `down` and `up` within one boot. A virtual machine that was frozen for a week would then need an operator after an ordinary stop,
  and a right jump could be accepted only by a reboot or a new command.

**Why that was not enough.** Take a stopped cluster on one machine, which reboots. In one history a month passes. In the other its clock is set a month ahead. Its disks and all its clocks are the same in both.

**The last fix.** Only the operator knows, so [a leap holds the clock](../a-leap-of-the-only-clock.md) until `graphtide accept-clock`. The count above still serves log nodes on several machines.

**Test.** `tests/log/sequencer/test_timekeeping.py` and `tests/e2e/test_clock_leaps.py`.

**Cost.** On one machine, a stop of over a day, or of the shortest `within`, needs the operator.
