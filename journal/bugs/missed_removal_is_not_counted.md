# A removal that finds nothing is not always counted (open)

**Found by.** The review of the promises, as L26.

**How it shows.** An edge that is not there is removed, and then one of its ends, in the same window. `status` and the metrics do not count the first removal. The graph and its rows are right.

**Cause.** `Partition._apply` removes a window's vertices first, and skips the earlier records that name them.

**Fix.** None, and none was built.

**Test.** `test_a_removal_that_finds_nothing_counts_even_if_its_vertex_goes_next`, in `tests/graph/test_removals.py`, is expected to fail.

**Options.** Cutting the window before each such vertex makes a purge of n users n passes. Applying the skipped records first, only where some are removals, lets two workers decide differently about one edge, and so risks their mirrors for the sake of a counter.
