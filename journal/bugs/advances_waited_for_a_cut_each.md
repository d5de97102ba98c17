# Each `advance_clock` waited for a cut of its own

**How it showed.** With ten calls a second beside 210,000 updates a second, on a busy machine, acknowledgements took up to 93 s. The benchmark also called 65,756 of 66,858 live rows wrong, and none once it was quiet. No release had it.

**Found by.** The first run of `graphtide-lab bench steady --within` that took writes.

**Cause.** The sequencer took one such request for each cut, so they could come faster than it answered. Callers then repeated them, which lengthened the queue.
The first attempt moved the clock, and the caller heard the position of a much later one. That is allowed, but the oracle had taken it for the position of the move.

**Fix.** All that wait share the next cut. `tests/log/test_clock.py` sends 200 at once. The oracle now also accepts the time of a later move, if the rows themselves have it, and are beyond every write that was acknowledged before that move began.
