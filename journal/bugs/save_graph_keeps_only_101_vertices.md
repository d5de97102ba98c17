# `save_graph` kept 101 vertices

**How it showed.** A model looked up a plain `Parameter` by each vertex's category. With a large example every step succeeded, and
all 10,000 embeddings were wrong.

**Found by.** The review of `4293658`.

**Cause.** The rows that are looked up become features, and they were taken from a trial graph of 101 vertices. Their number then
replaced the example's.

**Fix.** Once a model is seen to make features of a table, it is traced again at the example's size. A table of another length
than the example is refused.

**Test.** `test_rows_that_are_looked_up_in_a_parameter_are_saved_for_every_vertex` in `tests/pyg/test_own_output.py`.
