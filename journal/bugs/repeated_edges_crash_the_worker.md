# A batch on often repeated edges killed the worker at every replay

**How it showed.** After one acknowledged batch, the worker died with "a vertex has too many edges", though none had 200,000. So did nearly every replay.

**Found by.** The tester of storage.

**Cause.** Copies of an arc are merged when a crowded leaf is full. A shrinking list joined two leaves of up to 2,048 unmerged copies each, into a block of the largest size. That reached the limit on a leaf before it was full, so it was never merged.

**Fix.** A join that would leave a crowded leaf merges its copies. So no leaf has many more cells than a short list, unless they are distinct, and the hash spreads those. A batch that is already in a log now applies.

**Test.** `test_leaves_that_were_crowded_with_copies_take_more_once_they_are_joined` in `tests/graph/adjacency/test_lists.py`.

**Cost.** One merge for each such join. Not timed.

**Options and wrong guesses.** Refusing the join would keep the whole directory from shrinking. A first test copied the script's random shape, and passed without the fix. It now reads the layout, and picks two leaves that must meet.
