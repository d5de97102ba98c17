# A rollout that was repeated after `down` and `up` undid writes

**Found by.** The tester of the operator's tools.

**How it showed.** `rollout --graph` met `down` after its handover, and failed. After `up`, a row was written and a vertex removed. Running the command again undid both.

**Cause.** [The mark](rollout_killed_in_its_last_step_is_repeated_in_full.md) by which a repeat is known was cleared by any command that retired replicas, as `up` and `resize` do.

**Fix.** Only a `rollout` of the serving model clears it, as its last step. A resize's handover keeps it.

**Tests.** The interrupted case of `test_a_repeat_after_the_handover_only_retires_the_old_replicas` in `tests/cluster/test_table_writers.py`, and `test_a_rollout_repeats_only_one_with_its_rows_even_after_a_resize` in `tests/cluster/test_overtaking.py`.

**Cost.** If the failed command is never repeated, the next rollout of the same model and rows passes for its repeat, however late. It says so, and a second run replaces the rows.
