# An `x` with no columns, or an old PyG, failed the export obscurely

**How it showed.** A model that takes its rows from a table, with `x = torch.zeros(n, 0)` to give their number, got an error about reshaping. With PyG 2.4.0 or 2.5.0, each of three plain models got a `TypeError`.

**Found by.** The tester of the models.

**Cause.** A trial reshaped its features by a length of -1, and joining `x` to other columns selected none. The extra `export` allowed any version of PyG.

**Fix.** The length is given, and an empty part is left out of the join. The extra needs PyG 2.6, with which those three models are translated.

**Test.** `test_an_x_with_no_columns_only_counts_the_vertices` in `tests/pyg/test_examples.py`.

**Cost.** None.
