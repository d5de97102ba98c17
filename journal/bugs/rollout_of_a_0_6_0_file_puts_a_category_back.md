# A rollout of an older model file still put a category back

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** With a file that 0.6.0 had exported, [the earlier bug](rollout_puts_a_written_category_back.md) remained. Rows were off by 0.09, and unmarked.

**Cause.** A file that recorded no lookups was taken to have none.

**Fix.** Export now also records that there are none. With a silent file, a changed `x` stops the rollout if the folder's `x` is whole and its vertices share a table's rows. `--unchecked` takes the folder's rows.

**Test.** `test_a_file_of_0_6_0_does_not_say_whether_x_chooses_its_rows` in `tests/pyg/test_integer_features.py`.

**Cost.** The folder's vertices are read once more for such a file. Categories that are all different pass for a table with a row for each vertex.

**Options.** Refusing every changed `x` would stop the usual models, whose tables do not depend on it.

**Later.** Since 0.10.0 an identity is [declared](../declared-identities.md), and a file that does not say what chooses its rows is refused. The guesses above are gone.
