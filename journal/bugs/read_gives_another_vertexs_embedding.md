# A read gave the embedding of another vertex

**How it showed.** With the default model and no fault, a read during a window gave a vertex the row of one that had been removed, unmarked and at a current
position. The next publication put it right. It also turned up unprovoked in two of seven recorded runs.

**Found by.** The tester of the engine.

**Cause.** Readers share the cache's index with the window, so they found a reused slot at once. The window was to invalidate that slot's version first. But if the column of
versions had just moved, it invalidated only the copy, and readers had the old one.

**Fix.** Each slot names its holder, and a reader takes the row only if that is its own vertex. Holders are written only by a publication, while no read runs. So nothing depends any more on
a reader's seeing what a window writes. Hubs have the same check. A vertex that is about to be evicted is not published as a holder, since its number could go to another id before the next publication.
[The package's header](../../src/graphtide/dataflow/serving/__init__.py) lists all else that readers share with a window.

**Options.** Swapping the two calls would have mended this case, and kept the rule that caused it. A holder that the window writes is not enough either: the same vertex may come back to its
old slot, and a frozen column would then vouch for its outdated row.

**Why the simulator missed it.** It read only between rounds, and no round comes between the last layer and the publication. Also, arrays that double all move in the same window,
unless the cache begins with exactly one vertex. [Its new trials](../../lab/graphtide_lab/runners/simulator/readers.py) read after every kernel, and give each array a random amount of spare room.
With the fix undone, 5 of 40 such trials of a GraphSAGE fail on one worker, and 6 of 40 on two.

A long run of those trials found one more bug, [in slicing records](slice_parted_twins_among_peers.md). With that fixed, 1,260 trials passed, with 53,092 windows, 1,118 crashes and 4.7M reads between kernels.
On real clusters of one, two and three workers, the last two with kills, 87M rows were read a second time at the same position, and none differed.

**Test.** `test_nor_does_it_if_the_caches_columns_move_in_that_window` in `tests/dataflow/test_cache.py`. `tests/dataflow/test_readers.py` plants the bug again, and expects the simulator to catch it.

**Cost.** 8 bytes for each hub and cached vertex of the last layer, and one comparison for each ready row that is read. The holder is in the version's cache line.
