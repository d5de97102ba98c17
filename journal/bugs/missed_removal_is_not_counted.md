# A removal that finds nothing is not always counted (open)

**Found by.** The review of the promises, as L26.

**How it shows.** An edge that is not there is removed, and then one of its ends, in the same window. `status` and the metrics do not count the first removal. The graph and its rows are right.

**Cause.** `Partition._apply` removes a window's vertices first, and skips the earlier records that name them.
Within one batch, `take_removals` drops those records even before they are routed, so they never reach the worker that has the edge.

**Tried.** We cut the window before each removal of a vertex, in a purge of 20,000 users that was one batch. That took 11.8 s, against 5 ms, and still counted none of its 20,000 missed removals, because of the second cause.

**Fix.** None. Removals of vertices would first have to keep their places within a batch, which changes what workers exchange.

**Test.** `test_a_removal_that_finds_nothing_counts_even_if_its_vertex_goes_next`, in `tests/graph/test_removals.py`, is expected to fail.

**Options.** Applying the skipped records first, only where some are removals, lets two workers decide differently about one edge, and so risks their mirrors for the sake of a counter.
Replaying them in a scratch graph would leave the real one alone. But it needs memory for each purged edge, and a purge is how a full worker gets room. Neither was built.
