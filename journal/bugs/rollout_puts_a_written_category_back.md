# A rollout gives a vertex the row of its old category

**Found by.** The tester of the fixes for files and models.

**How it showed.** A column of `x` chose a row of an `Embedding`. A vertex was given a new category and that category's row. After `rollout --graph` it had the new `x`, but the row of its category in the training graph. Embeddings were off by 0.63, and unmarked.

**Cause.** The table is stored as a row for each vertex, and nothing recorded which column chose the row.

**Fix.** Export follows which columns of `x` each lookup depends on, and the model's file records them. Where a vertex's stored columns differ from the folder's, a rollout takes the row of any vertex that has those values in the folder.
That needs no copy of the table, and holds for any function of the columns: a clamp, a remainder or a bag. If the folder has no such vertex, the rollout is refused, and names the vertex and its category.

**Test.** `test_a_rollout_gives_the_row_of_the_category_that_was_written` and the three after it, in `tests/pyg/test_integer_features.py`. They replace an expected failure that asked for the first option below, and had no rollout in it.

**Cost.** The rollout reads the folder's vertices again until it has met each changed category. A model that was exported earlier does not have the record.

**Options.**
- A lookup inside the program needs a new operation, puts the table on every worker, and changes the rows that such models' writers send.
- Where `x` is used only for lookups, it is not stored, and the category could be told from the old row's value. But then nothing says whether the folder's category or the written one is newer, and the folder's row is right for some `x`.
  So there a rollout replaces the row, as the manual says of every table.
