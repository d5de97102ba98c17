# `x.to(torch.bool)` was left out of an exported model

**How it showed.** Counts that were written later were served as they were, and not as flags.

**Found by.** The tester of the models.

**Cause.** `to`, `type` and `type_as` were taken to keep the numbers, whatever their dtype.

**Fix.** A cast keeps the numbers only if its dtype holds them all. Any other is a change, and is refused as `x > 0` is.

**Test.** `test_a_change_that_a_written_x_would_not_get_is_refused` in `tests/pyg/test_integer_features.py`.

**Cost.** A cast to 8 or 16 bits is refused too, since it wraps around below the limit on features.

**Options.** `x.float().abs().clamp(max=1)` gives the same flags and is served, so no new operation was added.
