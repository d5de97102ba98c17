# A rollout of old files undoes a category beside x

**Found by.** The tester of the fixes for rollouts.

**How it showed.** A category was beside `x`, and both models' files were from 0.8.0. A vertex was given another category's row. `rollout --graph` succeeded, and put the old category back.

**Cause.** Such a file does not say that a category chooses the table's rows, so nothing was compared.

**Fix.** What chooses each row is now [declared](../declared-identities.md) in the model's file, and a file that does not say is refused with the remedy.

**Test.** `test_old_files_that_list_nothing_are_refused_with_the_remedy` in `tests/pyg/test_integer_features.py`.

**Cost.** Such a model must be exported again, or rolled out with `--unchecked`.

**What failed first.** 0.9.0 required the same vertices to share rows in the cluster and in the folder. That passed if all vertices of a category were given one row that no other vertex had, and could not be applied to a backup.
