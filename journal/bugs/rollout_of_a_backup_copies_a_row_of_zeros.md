# Going back to a backup gave a category a row of zeros

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** One vertex had zeros for its row in the backup. After `rollout --graph BACKUP`, so had a vertex that had since been given its category.

**Cause.** Any vertex with the category stood for it.

**Fix.** Only a vertex with a row does.

**Test.** `test_a_row_that_a_backup_has_as_zeros_is_not_its_categorys` in `tests/pyg/test_integer_features.py`.

**Cost.** If a written category's row is truly zeros in the new training alone, the rollout is refused until that row is set to zeros.
