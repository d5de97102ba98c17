# A rollout gives a vertex the row of its old category

**Found by.** The tester of the fixes for files and models.

**How it showed.** A column of `x` chose a row of an `Embedding`. A vertex was given a new category and that category's row. After `rollout --graph` it had the new `x`, but the row of its category in the training graph. Embeddings were off by 0.63, and unmarked.

**Cause.** The table is stored as a row for each vertex, and nothing records which column chose the row.

**Fix.** None yet, and none was tried. Export and save the new model with an example that has today's categories, or write those vertices again after the rollout.

**Test.** `test_a_category_in_x_chooses_its_row_whatever_row_is_stored_beside_it` is expected to fail.

**Options.** A lookup inside the program would close it, but needs a new operation, and changes the rows that such models' writers send.
