# Sums of squared differences drifted at a hub

**How it showed.** With features near the limit, a sum of `(x_j - x_i) ** 2 / 2` was 3.6 times the tolerance off at a vertex with
3 million edges. With heavy weights on the squares, 3,000 edges gave 19 times.

**Found by.** The developer of [the first fix](squared_differences_lose_precision.md), and a tester of the models measured it.

**Cause.** Only a bare square without added self loops came from the variance. The others were multiplied out, and the rounding of
their terms grows with the degree. The trial's margin allowed for hubs only a thousand times its own.

**Fix.** A constant factor and self loops now take the variance too. Any other sum of such a product must keep to a margin that
allows for 2^32 edges.

**Test.** `test_a_sum_of_squared_differences_is_exact_at_a_hub` and the two tests after it, in `tests/pyg/test_own_output.py`.

**Cost.** A sum of weighted squares, or of other products of differences, is refused unless its rows are bounded.
