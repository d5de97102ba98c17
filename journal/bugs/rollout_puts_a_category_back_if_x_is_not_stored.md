# A rollout put a category back if x is not stored (partly open)

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** The model used `x` only to choose rows. A vertex was given another category's row. After `rollout --graph` it had that of the folder's category. Rows were off by 1.3, and unmarked.

**Cause.** Such an `x` is not in the row, so only the old row tells the category, and the cluster does not have the old table.

**Fix.** The same vertices must share rows in the cluster and in the folder, field by field. If they do not, either may be the newer, so the rollout is refused. `--unchecked` takes the folder's.
Where no two of the example's vertices share a row, `x` is an id and no category, and rows are replaced as before.

**What is left.** If every vertex of a category was given one and the same other row, which no other vertex has, the same vertices still share rows. A vertex that is alone in its category is the likeliest case.
The stored rows are then those of a cluster whose old table had that row for the first category, so no rule on the rows can tell. Nor is a backup compared, if its model is from 0.7.0 or earlier.

**Tests.** In `tests/pyg/test_integer_features.py`: `test_a_rollout_stops_if_categories_that_are_not_stored_differ`, `test_each_field_that_is_not_stored_is_compared_by_itself`, and an expected failure for what is left.

**Cost.** A folder with newer categories than the cluster's needs `--unchecked`. The command hashes two rows for each vertex and field, and holds 24 bytes for each. Not timed.

**Options.** Storing `x` would close the rest, but change the width that such models' writers send. Matching old rows to categories by a majority would be a guess.
A hash of each category's row in the model's file would close it for plain lookups, but not for bags, and make the file grow with its tables. Not tried.
