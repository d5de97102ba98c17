# An evicted straggler could take a dead worker's place before a sound spare did

**How it showed.** A worker that is cut off from its peers is replaced, and becomes a spare. Another worker dies. The straggler took its
place, though a sound spare was there too, and had to be found and replaced again. Rows were fresh 17 s after the death, where a spare is to
take over after 4 s.

**Found by.** A review of the limits that the journal admits. A tester of the fixes for stragglers showed it on real nodes.

**Cause.** A spare tested itself only before it replaced a living worker. A silent holder's place went to whichever spare was first.

**Fix.** A spare tests itself while it counts the missed heartbeats, and again for as long as it fails. Until it passes, it takes only an
assignment that is neglected, since a bad worker is better than none. Silent peers are left out of its probes, or the loss of a rack would
hold up every spare. A straggler's successor records whom it replaced, so the straggler is also tested for the fault that it had.

**Test.** `test_a_spare_that_would_do_badly_leaves_a_dead_workers_place_to_others_at_first` and
`test_a_spare_is_held_back_by_living_peers_and_by_its_old_fault_but_not_by_dead_peers` in `tests/node/worker/assignments/test_search.py`.

**Cost.** If every spare fails the test, as with under a tenth of a core, a takeover comes after 8 to 12 s. A holder that misses two
heartbeats costs each spare 0.5 s of CPU and some 60 connections. A member's record in log-6 gains `replaced_node`.
