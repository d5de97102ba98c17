# A later rollout gave way to an earlier one

**Found by.** The tester of the fixes to rollouts. No release had it.

**How it showed.** The earlier handed over while the later checked its folder. The later then failed.

**Cause.** [The fix](earlier_rollout_undoes_a_later_one.md) took any model that had begun to serve for a later command's.

**Fix.** A model that was already joining at the start is an earlier command's.

**Test.** `test_a_rollout_goes_on_if_an_earlier_one_hands_over_while_it_prepares` in `tests/cluster/test_overtaking.py`.
