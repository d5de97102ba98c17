# A rollout of old files undoes a category beside x

Fixed in part.

**Found by.** The tester of the fixes for rollouts.

**How it showed.** A category was beside `x`, and both models' files were from 0.8.0. A vertex was given another category's row. `rollout --graph` succeeded, and put the old category back.

**Cause.** Such a file does not say that a category chooses the table's rows, so nothing was compared.

**Fix.** If neither file describes a table, and the folder has vertices that share a row, the same vertices must share rows in the cluster. Otherwise the rollout is refused. `--unchecked` takes the folder's rows.
Files that are exported now describe their tables, and [are compared exactly](rollout_puts_a_category_back_if_x_is_not_stored.md).

**Still open.** With two such files, the write is undone if all vertices of a category were given one row that no other vertex has, or if the folder is a backup.
In the first case, the files and the rows are just what they would be with no write and another old table. The cluster has only that table's digest.
In a backup, ids may share a row that was written, so shared rows show no category.

**Tests.** In `tests/pyg/test_integer_features.py`: `test_old_files_roll_out_a_category_beside_x_unless_other_vertices_share_its_rows`, and the expected failure `test_old_files_keep_a_category_that_was_written_to_all_of_another`.

**Cost.** With old files, the command hashes two rows for each vertex and table, and keeps 24 bytes for each pair. Not timed.
A table that no category chooses from needs `--unchecked` if it has equal rows, and those are not the same vertices' as in the cluster.

**Options and wrong guesses.** Refusing every old file whose folder has shared rows would close the first case. It would also stop nightly rollouts in which nothing was written.
