# Export missed that a model with a decoder falls back on other embeddings

**How it showed.** After an error that it catches, or a rare draw, a model returned `-h`, scored its pairs by `(z @ z.t())[src, dst]` with another `z`, or scored zeros, noise, or rows that had been through NumPy.
It was served, as if that never happened. The models were written for the purpose. `3266c08` serves them too.

**Found by.** A tester of [the fix for rare draws](export_misses_rare_draws.md).

**Cause.** A decoder may be left with no pairs, or give up, and then has no embeddings to compare. Any result for which no rows were seen to be picked was taken for that.
But picks are seen only in rows that the tracer follows, and none were seen after an error inside a convolution, which was taken to be still running.

**Fix.** In part. Such a call is run again, and judged by shapes. Each tensor with a row for each vertex, wherever it comes from, must equal the embeddings if it is returned, or if it is given to any function
that neither works on each row by itself nor gives a single number. The model's code may hand no tensor of several numbers to NumPy or Python. What the model also does in an ordinary call,
at the same place and as often, is exempt: that is its encoder, or work on the side.

Shapes alone missed rows of integers, a table with rows to spare, and noise that was scored beside the embeddings. So each lookup of whole rows by ids, in a table that is long enough for the vertices, is also followed to the result.
If it gets there, the table must be the embeddings, or one that an ordinary call looks up too, at that place or with those numbers. That tells it from a decoder's own weights.

A first fix, `66e2e811`, allowed only single numbers from the rows in such a result. It missed a loss of zeros or noise, and refused sound models: one that returns `h.mean(0)` beside the scores of `dropout_edge`,
and one that scores the vertices of a random mask. It also left the caller's generators of Python and NumPy one draw further on, for a model that draws from a seed of its own. All that is mended.

**What is still served.** A fallback that pairs no rows and returns none, such as a loss of 0, constant scores, or `h.relu().mean()`. It has no embeddings to differ.
No test could find any: the last is the same code whether its author thinks of `h` or of `h.relu()` as the embeddings, and constant scores are those of any constant rows. Refusing them would refuse every handler that gives up.

**Test.** `test_a_decoder_that_falls_back_on_other_embeddings_is_refused` and the seven after it in `tests/pyg/test_chance.py`,
`test_a_decoder_may_be_left_with_no_pairs_but_its_encoder_is_still_tried`, and `test_such_a_model_leaves_the_callers_generators_as_they_were`.

**Cost.** Up to five more calls of the model for each such fallback, and one more for any model with a decoder. A fallback is refused if it scores a long table of weights that no ordinary call uses, if it picks its scores out of `h @ h.t()`, or if it only logs rows, edges, or several numbers from other rows than the embeddings,
and scores no pairs. Export such a model's encoder, with `method=`.

**What that left open.** A fallback is served if the other rows that it scores are in a table that grows with the graph and has two or more rows to spare, or are single numbers.
So is one that scores the embeddings and adds scores that it has made outside torch, or without looking up whole rows. The embeddings that are served are those of an ordinary call.
Counting every table that grows would refuse a handler that scores a sample of the edges by their attributes, and counting single numbers one that falls back on a bias. Counting whatever leaves torch would refuse a model that only logs its rows now and then.
`test_so_is_one_that_scores_a_longer_table_that_grows_or_adds_numpys_scores` was expected to fail.

**Closed.** Since then, [the gate](../one-path-in-eval-mode.md) refuses draws, and computation under a handler that can go on, so no fallback can exist. The code above is deleted. `test_a_decoder_that_falls_back_on_other_rows_is_refused` has all the cases.
