# Export missed sizes that a small trial hides

**How it showed.** Models were exported that computed something else on a larger graph. They divided by the length of a pooled row, of a `one_hot` or of
`arange(edge_index.max() // 1000 + 1)`, summed `ones(n, n)` along a row, or sliced by a tensor. Others cast `edge_index` to 16 bits or to floats, gave a size to
another thread, asked `is_same_size`, or returned `h[arange(n) % 1000]`. Some caught the error that `topk(1000)` or a division raises on a small graph. Three compared sizes that were equal in a trial by chance.

**Found by.** A tester of the models, in attacking the earlier fixes for sizes.

**Cause.** A length was taken to grow only if its value in the trial said so, which a length of 1 does not, nor one that equals a width.
Any table that was as long as the example passed for the vertices, as did edges that were as many. The other uses were not followed at all.

**Fix.** Each function whose result is not rows is called again on tensors that have only shapes, 2^26 times as long, and the lengths that change are those that grow.
Where it needs the numbers, any new length may grow. A table counts as vertices only if it becomes features. The other uses are followed or refused.

**Test.** In `tests/pyg/test_decisions.py`: the cases of `test_a_decision_that_no_trial_crosses_is_refused` that use `over` or `if_it_fails`, the three after them, and the three tests after
`test_the_number_of_vertices_is_refused_though_it_is_written_into_the_model`.

**Cost.** A model that takes its ids through floats is refused, though it is right up to 2^24 vertices.
