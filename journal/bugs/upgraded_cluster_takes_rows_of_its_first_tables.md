# An upgraded cluster takes rows of its first tables

It was a gap in [the fix for old rows](known_k06_new_weights_meet_old_rows.md).

**How it shows.** 0.4.0 has done a `rollout --graph`. After the upgrade, an HTTP write without `tables=` is acknowledged, and the new weights are served on its old row. After one more rollout it is refused.

**Found by.** The tester of that fix.

**Cause.** `TableGuard.judge` took a fence of 0 to mean that the first tables serve, and 0.4.0 set none.

**Fix.** It also asks the topology whether the first tables still serve.

**Test.** `tests/log/sequencer/test_upgraded_tables.py`, which was a strict expected failure.
