# Going back to the training of a backup was refused

**Found by.** The tester of the fixes to rollouts. No release had it.

**How it showed.** `x` was an id. Two new vertices had been given the table's mean before the backup, and the rollout blamed a category.

**Cause.** [The fix](rollout_puts_a_category_back_if_x_is_not_stored.md) took `x` for a category if any of the folder's vertices shared a row. A backup also has written rows.

**Fix.** `export` decides that from the example, and records it. For an older file only a saved graph is asked.

**Test.** `test_ids_that_share_a_written_row_in_a_backup_are_no_category` in `tests/pyg/test_integer_features.py`.
