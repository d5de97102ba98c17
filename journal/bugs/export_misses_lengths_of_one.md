# Export missed a length that is 1 in every trial, and the end of a search

**How it showed.** Models that divided by `len(torch.arange(0, len(x), 1000))` or by `torch.ones(2).repeat(len(x) // 1000 + 1).sum()`,
or that asked `len(x) in range(1000)`, were served. At 3,000 vertices they were over 100,000 times the tolerance off.

**Found by.** A tester of the models.

**Cause.** A length counted as growing only if it stood out in a trial. And only a loop's first 64 comparisons were flipped.

**Fix.** The length of an `arange` of a size always grows, as do those of what a size repeats once. A loop's last comparison is flipped too.

**Test.** Those three cases of `test_a_decision_that_no_trial_crosses_is_refused` in `tests/pyg/test_decisions.py`.

**Cost.** One more trace for such a loop.
