# A slow copy keeps the sound one from its turn to rebuild

**Open.** It came with [rebuilding by turns](known_k22_full_copies_all_stop_answering.md).

**How it shows.** Two nearly full copies must both rebuild, and one runs for 10 ms in every 200. A write showed after 17 and 48 s, and 5 reads failed. With that copy paused altogether it took 2.5 s, and on 0.4.0 it took 1.6. The machine was busy.

**Found by.** The tester of the engine's fixes.

**Cause.** `_claim` waits for any copy that says that it has the turn, however long.

**Why it stays.** The old bug failed reads with no fault at all, so the turns stay. A fixed limit would be too short for a large graph's rebuilding. Keeping a copy that `StragglerWatch` names out of the turns has not been tried.

**Test.** `test_a_copy_that_makes_no_progress_does_not_keep_the_turn` is expected to fail.
