# With old files, a rollout is refused once an id moves to a shared row (open)

**How it shows.** Both models' files are from 0.8.0 or earlier, and a table is looked up by an id beside `x`. In the new training one vertex has another's row, as a merged account does. Nothing was written, and `rollout --graph` is refused. 0.8.0 rolled it out.

**Found by.** The tester of the last fixes.

**Cause.** Old files do not tell ids from categories, so [a shared row is taken for a category](rollout_of_old_files_undoes_a_category_beside_x.md).

**Why it stays.** Undoing that would again put written categories back, which is worse. `--unchecked` gets past it.

**Test.** `test_old_files_roll_out_ids_though_two_now_share_a_row`, in `tests/pyg/test_integer_features.py`, is expected to fail.
