# An old mark made a later rollout do nothing

**Found by.** The tester of the operator's tools.

**How it showed.** `rollout --graph` was killed in its last step. Later the same model was rolled out with a backup, to mend rows. That exited with 0, and replaced none.

**Cause.** [A repeat](rollout_killed_in_its_last_step_is_repeated_in_full.md) was known by the model's name alone, and its folder was not looked at.

**Fix.** The handover records a digest of the folder's ids and rows of tables, and of a backup's list. Only a rollout with that digest is a repeat. A mark that 0.8.0 left has none, and fits any folder once, with a warning.

**Test.** `test_a_rollout_repeats_only_one_with_its_rows_even_after_a_resize` in `tests/cluster/test_overtaking.py`.

**Cost.** One more field in the topology (log format 14), and one more pass over the folder's vertices. A repeat needs its folder.
