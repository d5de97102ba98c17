# A table's columns came before those of an integer `x`

**How it showed.** A model looked up its table before it cast `x`. Rows that were written in the documented order had the right width, and gave wrong embeddings.

**Found by.** The tester of the models.

**Cause.** Only an `x` of floats was put first. By reading, `x.type_as(table.weight)` and `x * weight` were even taken for lookups, and became tables.

**Fix.** `x` comes first whatever its type, as [the rollout's bug](rollout_undoes_writes_of_integer_features.md) describes. Only a function that looks rows up makes a table of it.

**Test.** `test_writing_x_again_changes_nothing_and_a_new_x_gives_the_models_rows` in `tests/pyg/test_integer_features.py`.

**Cost.** Such a model must be exported again, for a new cluster.
