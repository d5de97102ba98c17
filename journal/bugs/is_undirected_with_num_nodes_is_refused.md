# `is_undirected(edge_index, num_nodes=x.size(0))` was refused

**Found by.** The tester of the fixes for files and models.

**How it showed.** A model that 0.4.0 exported was told that it takes a size of the graph as a Python number. No release had this bug.

**Cause.** Once `is_undirected` no longer counted as harmless, it fell under the rule for any function that is given a size and returns no tensor.

**Fix.** Its answer does not depend on that size, so only the edges are judged.

**Test.** `test_is_undirected_may_be_told_the_number_of_vertices`.

**Cost.** None.
