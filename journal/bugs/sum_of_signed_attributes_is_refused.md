# A sum of signed attributes could not be served

**How it showed.** A model that only adds up one attribute of its edges exported, and then its own example's negative values were
refused.

**Found by.** The author of the exporter's fixes.

**Cause.** Every such sum was taken for a weighted degree, whose weights may not be negative.

**Fix.** If the example has a negative value there, the sum is an ordinary weighted one.

**Test.** `test_a_sum_of_attributes_may_have_negative_terms_if_the_example_has` in `tests/pyg/test_own_output.py`.
