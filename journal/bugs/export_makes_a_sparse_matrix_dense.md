# Export made an unused sparse matrix dense

**How it showed.** An example of 10,000 vertices with both `edge_index` and `adj_t` took 1.9 GiB more.

**Found by.** The review of `4293658`.

**Cause.** Every sparse tensor that was not the edges was made dense.

**Fix.** Only features and attributes are.

**Test.** `test_a_sparse_matrix_that_the_model_does_not_use_is_never_made_dense` in `tests/pyg/test_own_output.py`.
