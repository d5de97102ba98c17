# Squared differences lost their precision

**How it showed.** A message `(x_j - x_i) ** 2` was hundreds of times outside the tolerance, and a fourth power thousands.

**Found by.** The review of `4293658`.

**Cause.** It was multiplied out, and `x_j ** 2` was sent in float32 as if it were the model's own message. The trial passed,
since it counted those terms into m.

**Fix.** A square of a difference is served from the exact variance. A product that is sent no longer counts as a message when
float32 is chosen. Other products of differences are tried on features near the limit that hardly differ, and refused unless they
keep to a thousandth of the tolerance.

**Test.** `test_products_of_differences_lose_nothing_to_their_terms` and
`test_a_power_of_a_difference_whose_terms_are_too_large_is_refused` in `tests/pyg/test_own_output.py`.

**Cost.** A layer that sends a product may have float64 rows where it had float32.
