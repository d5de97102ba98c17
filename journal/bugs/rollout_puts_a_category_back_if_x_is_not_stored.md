# A rollout puts a category back if x is not stored (open)

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** The model used `x` only to choose rows. A vertex was given another category's row. After `rollout --graph` it had that of the folder's category. Rows were off by 1.3, and unmarked.

**Cause.** Such an `x` is not in the row, so only the old row tells the category, and the cluster does not have the old table.

**Fix.** None yet. Write those vertices again. Storing `x` would change the width that such models' writers send. Matching old rows to categories by a majority would be a guess.

**Test.** `test_a_written_category_is_kept_though_x_is_not_stored`, which is expected to fail, in `tests/pyg/test_integer_features.py`.
