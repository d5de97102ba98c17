# A full cluster could not be given another replica

**How it showed.** A worker of 500 MiB was written to until it was full, at 95.3%. `resize --replicas 2` then failed with "the new workers are too small",
though they were just like the old one. A rollout takes the same path. No release had this bug.

**Found by.** A tester of the fixes to memory.

**Cause.** [A handover to full workers](resize_hands_over_to_workers_that_are_too_small.md) needed them to be less full than an old one.
But two workers with one graph differ a little in what their heaps keep, and the new one counted as 97%.

**Fix.** If an old worker has no room either, the new ones need only stay within their limit, with their reserve.

**Test.** `test_full_workers_take_over_only_from_full_ones_and_no_further_past_the_limit` in `tests/cluster/test_status.py`.

**Cost.** A full cluster may end up to 5% fuller, so more must be removed before it grows again.
