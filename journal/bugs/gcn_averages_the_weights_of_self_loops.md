# GCN averaged the weights of a vertex's self loops

**How it showed.** With several loops at a vertex, the embedding was PyG's for no order of the edges. The example's loops could
not be removed with their own weights.

**Found by.** The review of `4293658`.

**Cause.** PyG keeps the last loop. Export served their mean, and hid that on the example by changing the weights that it saved.

**Fix.** The heaviest loop is served, which is PyG's answer for edges that are sorted by weight. Weights are saved unchanged. An
example whose last loop at a vertex is not its heaviest is refused, at any size.

**Test.** `test_gcn_is_served_with_the_heaviest_of_a_vertexs_self_loops` in `tests/pyg/test_own_output.py`, and
`test_gcn_gets_the_last_weight_of_a_vertexs_self_loops_as_in_pyg` in `test_examples.py`.

**Cost.** Such an example must now be sorted. Files that were exported earlier have [an entry of their own](earlier_gcn_files_average_self_loops.md).
