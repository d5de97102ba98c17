# A rollout gave a vertex another's row, if more than x chose it

**Found by.** The tester of the fixes for the operator's tools, as a lead.

**How it showed.** With `table(x[:, 0] + offsets)`, and an offset for each vertex, a vertex whose `x` had been written got the row of another with that `x` and a different offset.

**Cause.** The model's file says which columns of `x` choose a row. The rollout took that to mean that nothing else does.

**Fix.** It looks at the folder: if its vertices have more different rows than categories, no other vertex's row is taken, and the rollout is refused. That holds for files that are already exported too.
A folder in which no two vertices share a category cannot show it.

**Test.** `test_a_row_that_x_does_not_choose_alone_is_not_taken_from_another_vertex` in `tests/pyg/test_integer_features.py`.

**Cost.** A sort of the folder's rows, if any category has changed. Not timed.
