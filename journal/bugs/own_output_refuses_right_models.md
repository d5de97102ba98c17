# The check against the model's own output refused models that were served rightly

**How it showed.** A model whose first weights were a float64 table from NumPy failed with a `RuntimeError` about dtypes. So did
one that returns `h[:users]`, as "inf times the tolerance". `4293658` served both.

**Found by.** A tester of the models.

**Cause.** The example was cast to the dtype of the model's first parameter. And a result had to have every vertex's row.

**Fix.** The example keeps its dtype if any weight has it. A result with only the first rows is compared with those.

**Test.** `test_a_model_whose_first_weights_have_another_dtype_is_served` and the test after it, in `tests/pyg/test_own_output.py`.

**Cost.** None.
