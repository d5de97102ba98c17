# Export served rows that the model goes on to change

**How it showed.** `head(h[:1000]), h[1000:]` was served with the head on every vertex. `h[:-1] + h[-1]`, attention of users over items, and `h[order]` were served as `h`.
A model that takes labels as an optional input was served without them.

**Cause.** A slice that is longer than a trial passed for all the rows, and hid the other results. Any two lookups that were combined passed for scores of pairs.
Rows that were only picked were never compared with their order. Optional labels were taken to be for a loss.

**Fix.** [Each is refused](../one-path-in-eval-mode.md#a-second-authors-trial).

**Test.** `tests/pyg/test_results.py`.

**Cost.** A decoder that gives several numbers for each pair of two slices, or that attends over picked rows by a product of matrices, needs `method=`.
