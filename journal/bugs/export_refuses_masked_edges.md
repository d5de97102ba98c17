# Export refused a decoder that unpacks some of the edges

**How it showed.** `src, dst = edge_index[:, mask]`, or the same of `dropout_edge`, was refused for taking the size of the graph as a number. `4293658` served it.

**Found by.** A tester of export.

**Cause.** A mask may select any number of rows, so the first length of its result was taken to grow. Here that is the 2 of the two ends, and the mask is on the second axis.

**Fix.** After `[:, mask]` the second length grows, and the first only if it did before.

**Test.** `test_a_decoder_may_unpack_the_ends_of_some_edges_but_not_count_them` in `tests/pyg/test_decisions.py`.

**Cost.** None.
