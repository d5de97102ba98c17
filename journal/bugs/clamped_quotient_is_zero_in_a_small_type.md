# A clamped quotient by 0 was served as 0

**How it showed.** A model with `degree.pow(-0.5).clamp(max=1)` and five categories was accepted. A category that lost its last item was served as zeros. With 40 categories it was refused.

**Found by.** The tester of the models.

**Cause.** A program takes 1 / 0 for 0, and only a trial with an isolated vertex showed the difference. A small type with a table had none.

**Fix.** `pyg/tracing/zero_division.py` follows each such power to the embeddings. The difference ends where the model masks it, where the degree shows that no arc carries it, and at a factor that is then 0 too. Otherwise the model is refused.
That leaves 0 times infinity, which is NaN in torch. One more trial has an isolated vertex in every type, and refuses that.

The trial for terms that cancel had a like gap: it could not put a table's rows or an integer `x` near the limit, and tried no negative features. It now runs the program alone, on any features, and measures its rounding by adding noise.
Four messages at 15 limits each got the same verdicts as from 0.4.0.

**Test.** `tests/pyg/test_divisions.py`, and the last test of `tests/pyg/test_feature_limit.py`.

**Cost.** One more trial for a model with such a power. Of 24 ways to divide, each on a directed and an undirected graph, one is newly refused: it gives infinity in torch after a self loop of weight 0.

**Options.** More trials alone would still miss a clamp that matters only at a weight of 0, or for a kind that the example lacks. Computing with infinities would break the engine's integer sums.
0 / 0 from weights or features of 0 stays accepted, since `w / w.sum()` and `h / h.norm()` are ordinary, and torch has no answer there.
The first proof ignored columns, and refused a norm for each head.
