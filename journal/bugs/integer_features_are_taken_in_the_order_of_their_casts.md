# The columns of an integer `x` changed places

**How it showed.** A model cast `x[:, 1:]` and then `x[:, :1]`. The loaded graph was right, but every row that was written later was read with its columns swapped.

**Found by.** The tester of the models.

**Cause.** Each cast became a part of the features, in the order of the code. Nothing checked that together they were `x`.

**Fix.** All of `x` is stored once, and a slice is a selection in the program. So are clamps and sums of some columns. A change that no program computes is refused, unless its result cannot be mistaken for `x`.
See [the rollout's bug](rollout_undoes_writes_of_integer_features.md), which had the same cause.

**Test.** `test_writing_x_again_changes_nothing_and_a_new_x_gives_the_models_rows` in `tests/pyg/test_integer_features.py`.

**Cost.** Such a model must be exported again, for a new cluster.

**Options.** Refusing casts that are out of order would have refused models whose loaded graph was served rightly.
