# After it had ignored a leap, the clock ran fast

**Fixed, and never released.** A review of [the fix for a shared clock](shared_clock_expires_edges.md) found it by reading.

After a leap, log nodes on one machine take the time to be that of its boot plus the *last* of their monotonic readings. They then worked out the time of the boot again from the *first* reading.
So each agreement, of which there are about seven a second, added the gap between the nodes' answers for good. A gap of 15 ms would have made the clock a tenth fast, and edges would have expired early.

Both steps now use the last reading. The first test gave all nodes the same instant; in `tests/log/sequencer/test_timekeeping.py` they now also answer one after another.
