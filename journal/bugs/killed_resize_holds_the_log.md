# A killed `resize` held the log

**How it showed.** `resize` or `rollout --graph` is killed outright after it has added its replicas, and before those have workers or tables. The log is then never trimmed, and in the end writes are refused.
`status` warns of the joining replicas. Running the command again, or `resize` with no options, ends it.

**Found by.** [A review of the documented weak spots](../admitted-weak-spots.md).

**Cause.** The safe position is 0 while a joining layout lacks a snapshot, and only a command withdraws replicas.

**The same mistake elsewhere.** A `rollout --graph` that was killed behind its fence, or just after its handover, kept rows of tables waiting until another command came.

**Fix.** The command answers the sequencer's question for holds. If it has been silent for the trimming's grace period (100 s by default, and at least 30), and its replicas are in the way, the sequencer marks them as retiring.
Retiring replicas already counted for nothing in trimming, and could never serve. They stay in the topology, so the next command still moves snapshots off their nodes.

| option | |
|---|---|
| Trim past a joining layout that has no workers | Its first snapshot could be committed behind the log's start. After the handover nothing would have the batches in between. |
| The sequencer removes such replicas | Snapshots must first be moved off their nodes, and only the command knows which nodes will go. |

**Test.** `test_a_resize_that_was_killed_before_it_had_workers_does_not_hold_the_log` in `tests/log/sequencer/test_trimming.py`, which was a strict expected failure, and `tests/node/sequencer/test_replacements.py`.

**Cost.** A command that is paused or cut off for that long fails, and must be run again. The topology has one more field.
