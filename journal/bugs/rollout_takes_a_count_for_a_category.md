# A rollout took a count for a category

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** With `table(x.clamp(min=0)[:, 0])`, a new count in another column made `rollout --graph` refuse. No release did that.

**Cause.** After arithmetic, each number was taken to depend on all columns of its input.

**Fix.** Export follows each number's columns through the program.

**Test.** The cases "after a clamp of all" and "by fields with offsets" in `tests/pyg/test_integer_features.py`.

**Cost.** None. A function that is not served, such as `%`, still joins all the columns that it is given.
