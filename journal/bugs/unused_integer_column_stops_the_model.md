# A large number in an unused column of an integer `x` is refused

**Found by.** The tester of the fixes for files and models.

**How it showed.** A model that left out a column of postcodes was served by 0.4.0. Its graph is now refused, for a feature beyond the limit.

**Cause.** A row now has all of `x`, as it always had for floats, and the limit is for every column.

**Fix.** None yet, and none was tried. Drop that column, or raise the feature limit.

**Test.** `test_a_column_that_the_model_leaves_out_may_be_beyond_the_limit` is expected to fail.

**Options.** A limit for only some columns would not hold for a later model that uses the others.
