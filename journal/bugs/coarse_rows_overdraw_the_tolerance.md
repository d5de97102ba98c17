# Coarse rows overdrew the tolerance

**How it showed.** With unlucky weights, a plain GraphSAGE was off by 1.02e-5.

**Found by.** The review of `4293658`.

**Cause.** Rows on the coarse step use twice their gain of the budget, and the sums were given what is left after once that gain.

**Fix.** The sums get what the chosen step leaves.

**Test.** `test_rows_on_the_coarse_step_leave_the_sums_only_the_rest_of_the_tolerance` in `tests/model/test_precision.py`.

**Cost.** A model near the edge of the budget gets a second word for its sums, and its last bits change.
