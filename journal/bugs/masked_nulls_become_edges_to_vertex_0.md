# A masked value was saved as what lay under its mask

**Found by.** The tester of the clients.

**How it showed.** DuckDB's `fetchnumpy()` gives nulls as a masked array over zeros. `add_edges` saved an edge to vertex 0, and `remove_vertices` removed that vertex.

**Cause.** `np.asarray` drops a mask.

**Fix.** A masked value is a null, as in an Arrow table: it is refused in a row that needs it, and is the default for a time. That holds for reads' ids too.

**Test.** `tests/tables/test_hidden_values.py`.
