# A killed `resize` can hold the log (open)

**How it shows.** `resize` or `rollout --graph` is killed outright after it has added its replicas, and before those have workers or tables. The log is then never trimmed, and in the end writes are refused.
`status` warns of the joining replicas. Running the command again, or `resize` with no options, ends it.

**Found by.** [A review of the documented weak spots](../admitted-weak-spots.md).

**Cause.** The safe position is 0 while a joining layout lacks a snapshot, and only a command withdraws replicas.

**Not fixed.** Each of these puts stored data at risk unless it is done with more care than we had time for:

| option | |
|---|---|
| Trim past a joining layout that has no workers | Its first snapshot could be committed behind the log's start. After the handover nothing would have the batches in between. Commits and trims would need a common fence. |
| The sequencer withdraws such replicas | Snapshots must first be moved off their nodes, and only the command knows which nodes will go. It must also tell a dead command from a paused one. |

**Test.** `test_a_resize_that_was_killed_before_it_had_workers_does_not_hold_the_log` in `tests/log/sequencer/test_trimming.py` is expected to fail.
