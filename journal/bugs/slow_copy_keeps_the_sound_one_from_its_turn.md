# A slow copy keeps the sound one from its turn to rebuild

It came with [rebuilding by turns](known_k22_full_copies_all_stop_answering.md).

**How it shows.** Two nearly full copies must both rebuild, and one runs for 10 ms in every 200. A write showed after 17 and 48 s, and 5 reads failed. With that copy paused altogether it took 2.5 s, and on 0.4.0 it took 1.6. The machine was busy.

**Found by.** The tester of the engine's fixes.

**Cause.** `_claim` waited for any copy that said that it had the turn, however long.

**Fix.** A copy's answer has the CPU time of its dataflow's thread. One that gets under a fifth of a core for 1.5 s of its turn is passed over, as a paused one always was. A fixed limit on the turn would be too short for a large graph.

**Test.** `test_a_copy_that_makes_no_progress_does_not_keep_the_turn`, which was a strict expected failure, and `test_a_rebuilding_copy_is_waited_for_however_long_it_works`.

**Cost.** With two copies, of which one is that slow, reads wait for the sound one's rebuilding, as they do when one is lost.
