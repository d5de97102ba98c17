# A rollout that was killed in its last step was repeated in full

**Found by.** The tester of the fixes to rollouts.

**How it showed.** `rollout --graph` was killed while it stopped the old nodes. Its repeat undid the writes since the handover.

**Cause.** [The first fix](repeated_rollout_undoes_writes_since_its_handover.md) knew a repeat by the retiring replicas, which leave the topology before their nodes are stopped.

**Fix.** The handover marks the topology, and only the command's very last write clears the mark. A command that is killed between that write and its exit counts as having ended.

**Test.** `test_a_repeat_after_the_handover_only_retires_the_old_replicas` in `tests/cluster/test_table_writers.py`, whose command now dies at both steps.

**Cost.** One more field in the topology (log format 13), and one more write.
