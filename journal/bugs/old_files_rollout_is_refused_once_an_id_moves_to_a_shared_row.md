# With old files, a rollout is refused once an id moves to a shared row

**How it shows.** Both models' files are from 0.8.0 or earlier, and a table is looked up by an id beside `x`. In the new training one vertex has another's row, as a merged account does. Nothing was written, and `rollout --graph` is refused. 0.8.0 rolled it out.

**Found by.** The tester of the last fixes.

**Cause.** Old files do not tell ids from categories, so [a shared row is taken for a category](rollout_of_old_files_undoes_a_category_beside_x.md).

**Fix.** Shared rows are no longer compared. An old file is refused because it does not say what chooses its rows, and the message gives the remedy. Once the new model is exported with the id [declared](../declared-identities.md), it rolls out over the old file, whichever vertices share rows.

**Tests.** `test_old_files_that_list_nothing_are_refused_with_the_remedy` and `test_ids_roll_out_though_two_share_a_row_in_one_training`, in `tests/pyg/test_integer_features.py`.
