# Export took the length of a long slice for the number of vertices

**How it showed.** `add_self_loops(edge_index, num_nodes=x[:200].size(0))` was served as if every vertex had a loop, if the example had fewer than 200. With 400, embeddings were off by 1.9.

**Found by.** A tester of the clients.

**Cause.** Such a slice keeps every row of a trial, so its length passed for the graph's. Where that length shapes a tensor, the model raises on a larger graph. As the number of self loops, it only gives fewer.

**Fix.** A length is marked if it comes from a slice of the rows, from what is computed from such a slice, or from a remainder or an inexact division. Self loops for such a number are refused.
Within a convolution whose receivers are themselves cut, as in `conv(x[:200], edge_index)`, they are still served: it gives no rows beyond the cut.
The first form of the fix took a list of columns, as in `x[:, [0, 2]]`, for a cut, and refused such models. It missed `x[:200, columns]`, `x[-200 : len(x)]` and `int(len(x) / 200)`. Now only what a slice does to the rows counts.
The second missed `x[: edge_index.size(1)]`, `int(len(x) * 0.005)`, and a slice after `True` or after a mask of two axes. Now any count beyond the end of the rows marks a slice, and any fraction marks a count.

**Test.** `tests/pyg/test_cuts.py`.

**Cost.** A model that cuts its rows, adds the loops for those itself, outside a convolution, and then uses only those rows, is refused too, though it was right. Leave the slice out, since it keeps all of the example.
