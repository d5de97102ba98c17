# A large number in an unused column of an integer `x` is refused

**Found by.** The tester of the fixes for files and models.

**How it showed.** A model that left out a column of postcodes was served by 0.4.0. Its graph is now refused, for a feature beyond the limit.

**Cause.** A row now has all of `x`, as it always had for floats, and the limit is for every column.

**Fix.** None. Drop that column, or raise the feature limit. Two were tried in `serve`, with 94110 in a column that a GraphSAGE leaves out.

| attempt | result |
|---|---|
| Store zeros in that column | The graph loads, and rows are right. But writing the example's own `x` again is still refused, and a later model that uses the column would get zeros. |
| Switch off the check of the limit | Rows were within 5e-7 of PyG, even with 1e18. But the contract gives op 2 one limit for all features, unless it is configured otherwise. And a later model that uses the column would be served beyond the limit for which it is exact. |

With `feature_limit=1e5`, which the refusal suggests, rows were within 5e-7 too.

**Test.** `test_a_column_that_the_model_leaves_out_may_be_beyond_the_limit` is expected to fail.
