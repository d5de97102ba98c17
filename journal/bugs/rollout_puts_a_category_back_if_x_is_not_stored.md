# A rollout put a category back if x is not stored

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** The model used `x` only to choose rows. A vertex was given another category's row. After `rollout --graph` it had that of the folder's category. Rows were off by 1.3, and unmarked.

**Cause.** Such an `x` is not in the row, so only the old row tells the category, and the cluster does not have the old table. The same held for integers beside `x`, such as `data.country`.

**Fix.** The model's file lists a digest of each category beside one of its row. A stored row is replaced only if the serving model's list and the new one's give the two rows a category in common.
Otherwise either side may be the newer, so the rollout is refused. `--unchecked` takes the folder's.

- For a plain lookup a category is the number of a row. A table of up to 65,536 rows is listed whole, and of a larger one the rows that the example uses. For any other lookup, such as a bag, it is the integers that the example gave it.
- One integer that differs at every vertex is an id, whose row is replaced, as the manual says. So is a row of zeros.
- A file from 0.8.0 or earlier has no list, so nothing can be shown, and the rollout is refused. Where neither file says that there are categories, a saved graph's shared rows still do. [Beside `x`, those are only compared.](rollout_of_old_files_undoes_a_category_beside_x.md)

On real processes, a vertex that was alone in its category was given an unused one. 0.8.0 rolled out the old category, and rows were off by 0.83.
Now that is refused. A folder with the written category rolls out, and so does the backup from before it, both within 3e-7 of PyG.

**Tests.** In `tests/pyg/test_integer_features.py`, from `test_a_rollout_stops_if_categories_that_are_not_stored_differ` to `test_each_field_that_is_not_stored_is_compared_by_itself`.

**Cost.** 16 bytes in the file for each category, and 0.8.0 refuses such a file. The command hashes two rows for each vertex and field. Not timed.
These need `--unchecked`: categories that are newer in the folder or have other numbers there, and a written row that the list lacks, such as a mean, or a bag that is new or was rounded differently.

**Options and wrong guesses.**

| design | why not |
|---|---|
| The same vertices must share rows on both sides | This was the first fix. It passed if all of a category were given one and the same other row, which no other vertex had. |
| Give each vertex the new row of its stored category | Wrong without a word if a training numbers its categories anew. Nothing tells that from writes. |
| Store `x` | It changes the width that such models' writers send. |

**Later.** Since 0.10.0 an identity is [declared](../declared-identities.md), and a file that does not say what chooses its rows is refused. The guesses above are gone.
