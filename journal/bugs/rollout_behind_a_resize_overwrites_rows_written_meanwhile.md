# A rollout forgot the writes of its first seconds

**Found by.** The tester of the operator's tools.

**How it showed.** `rollout --graph` began while a resize's old replicas were retiring. A row that was written then was overwritten, and a removed vertex came back.

**Cause.** Whenever the command looked at the topology again, it began to follow the log anew, from the newest position.

**Fix.** It follows the log once, and reads its folder once, however often it has to look.

**Test.** `test_so_does_one_that_is_written_before_the_command_has_to_look_again` in `tests/cluster/test_table_rollout.py`.
