# Export missed that a model with a decoder falls back on other embeddings

**How it showed.** After an error that it catches, or a rare draw, a model returned `-h`, or scored its pairs by `(z @ z.t())[src, dst]` with another `z`. It was served, as if that never happened.
The models were written for the purpose. `3266c08` serves them too.

**Found by.** A tester of [the fix for rare draws](bug-export_misses_rare_draws.md).

**Cause.** A decoder may be left with no pairs, and then has no embeddings to compare. Any result for which no rows were seen to be picked was taken for that.

**Fix.** In part. Such a result may hold only single numbers that come from the rows, such as a loss.

**Test.** `test_a_decoder_that_falls_back_on_other_embeddings_is_refused` in `tests/pyg/test_chance.py`. Its last two cases are expected to fail.

**Cost.** A fallback that scores the same embeddings, by a product of all rows, is refused too.

**Still open.** The fallback may not be compared if it gives one number without picking rows, or if its embeddings do not come from the rows, as zeros and noise do not, or have been through NumPy.
Those look like a handler that gives up and returns a loss of 0, which is served rightly. Export such a model's encoder, with `method=`.
