# An evicted straggler can take a dead worker's place before a sound spare does

**Open.**

**How it shows.** A worker that is cut off from its peers is replaced, and becomes a spare. Another worker dies. The straggler takes its
place, though a sound spare is there too, and has to be found and replaced again. Rows were fresh 17 s after the death, where a spare is to
take over after 4 s. Stop a straggler once it has been replaced.

**Found by.** A review of the limits that the journal admits. A tester of the fixes for stragglers showed it on real nodes.

**Cause.** A spare tests itself only before it replaces a living worker. A silent holder's place goes to whichever spare is first.

**What is left to try.** Nothing was tried. A spare could test itself while it counts a holder's missed heartbeats, and if it fails, wait
until the assignment is neglected, since a bad worker is better than none. Its probes must then leave out peers that are dead too, or the
loss of a rack would hold up every spare.

**Test.** `test_a_spare_that_would_do_badly_leaves_a_dead_workers_place_to_others_at_first` in `tests/node/worker/assignments/test_search.py`
is expected to fail.
