# Products magnified rounding, and the trial excused it

**How it showed.** A contrived model took the difference of two roundings of one number, and multiplied it by a square. It
exported, and was 44 times the tolerance from torch's float64.

**Found by.** The author of the exporter's fixes, as the review had asked.

**Cause.** The refusal of weights that magnify rounding looks only at linear maps. The trial's features were mostly far below the
limit, and its m counted the square.

**Fix.** For a model that multiplies rows, the engine is also tried with all features near the limit, and with an m of only the
limit and the embeddings. That is a trial and not a proof.

**Test.** `test_a_product_that_magnifies_the_rounding_of_float64_is_refused` in `tests/pyg/test_own_output.py`.
