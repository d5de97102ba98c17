# Export took one small length for another

**How it showed.** Models that divided by the length of `torch.ones(len(x) // 1000 + 1, 2).view(-1, 1)`, or of `x[::1000].reshape(-1, 1)`, were exported.
At 3,500 vertices the file computed something else.

**Found by.** Testers of export, in attacking [the earlier fix](export_misreads_lengths_of_zero_and_one.md).

**Cause.** A length that grows is followed by its value. In a trial this one was 1, and so was taken to be the 1 that the `view` was given.

**Fix.** Any length may grow of whatever is made from a constant with so small a length, or from a slice of at most one row.

**Test.** Three more cases of `test_a_decision_that_no_trial_crosses_is_refused` in `tests/pyg/test_decisions.py`.

**Cost.** None measured. These are still trials and no proof.
