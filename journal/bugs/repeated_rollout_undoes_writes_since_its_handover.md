# A repeated rollout undid the writes since its handover

**Found by.** The tester of the operator's tools.

**How it showed.** `rollout --graph` was killed after its handover, and run again as the manual says. A row that had been written in between was replaced, and a removed vertex came back.

**Cause.** With `--graph`, the wished replicas always had new tables, so the command never saw that they already served.

**Fix.** If the wished model serves, with other tables than the oldest replica had when the command began, the folder is left out. That covers an interrupted command, and one that ends while its repeat reads the folder.

**Test.** `test_a_repeat_after_the_handover_only_retires_the_old_replicas` in `tests/cluster/test_table_writers.py`.

**Options.** Every rollout of the serving model could do nothing. But the changelog gives such a rollout as the way to mend rows, so one that begins after [the last step](rollout_killed_in_its_last_step_is_repeated_in_full.md) still replaces them.
