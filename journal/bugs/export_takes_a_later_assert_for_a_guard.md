# Export missed what a model does to a large graph, if an `assert` came first

**How it showed.** A model that keeps a share of the edges once there are over 100,000, and asserts that the share is below 1, was exported as if it kept
them all. So were one that gave `dropout_edge` such a share, and one that asserts that a large graph is on a GPU, and then rounds it.

**Found by.** A tester of the fixes for export.

**Cause.** Export makes the model take the other side of each comparison of a size, on a small graph. If that side raises, it was taken to raise on every
large graph. But there it had raised only because the graph was small, or was on the CPU.

**Fix.** If another comparison came between the flipped one and the error, both are flipped together. Asking for the device counts even in a call that raised.

**Test.** `thins_many_edges`, `drops_excess_edges` and `rounds_a_large_graph_on_a_gpu` in `tests/pyg/test_decisions.py`. `raises_after_two_comparisons` is still served.

**Cost.** One more call of the model for each such comparison.

**Later.** A tester of this fix got past it where the `assert` was not about the last comparison, was in a loop, or counted pieces. Now each comparison that is made only behind the branch
is turned too, while there are fewer than 32 ways, and the branch is tried with several pieces. The cases that use `checks_each` show it.

**Since then,** [the gate](../one-path-in-eval-mode.md) has replaced the trials of other paths and most stand-ins. It refuses the code that they sampled, and the tests of what they served are gone.
