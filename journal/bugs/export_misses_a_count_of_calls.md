# Export served a model that counts its own calls

**How it showed.** A model that zeroes its result after its 10,000th call, or after a date, was exported as if it never did. So was one that branches on `is_undirected(edge_index)` for a directed graph.

**Cause.** Export sampled a model's other paths, and no sampler changed its state or the clock. It took any function whose name begins with `is_` to tell nothing of the graph.

**Fix.** [The gate](../one-path-in-eval-mode.md) refuses code that reads something and then changes it, or that uses what is not on its allow-list.

**Test.** `tests/pyg/test_gate.py`.

**Cost.** A harmless counter in eval mode is refused too. Count only `if self.training`.
