# A worker whose memory has failed can pass its wrong graph on in a snapshot (partly open)

**How it showed.** We spoiled a vertex's features in the memory of the replica that was saving the snapshots, ran `verify`, and then killed a sound worker. It loaded
the wrong graph. Two replicas then agreed on wrong rows, and served them unmarked. Of three, the wrong ones had the majority.

**Found by.** A tester of [the fix for outvoted workers](bug-outvoted_worker_saves_snapshots.md), whose author had foreseen it.

**Cause.** Replicas share their snapshots. Two that disagreed both went on saving. With three, a spoiled snapshot stayed for up to two intervals after the vote.

**Fix.** A worker in dispute saves none, so the snapshot from before the finding stays. If no majority is against it, it saves again once its digests have had no answer
for 20 s: that is how [an operator](../docs/operations.md#replicas-that-disagree) has a spoiled one replaced. A worker of a majority replaces the snapshot at once.

**Still open.** A snapshot may be spoiled before any audit comes to the fault, which can take 512 s on one machine, and longer across several. A worker that loads it
meanwhile, or before it is replaced, takes the fault over. And if the sound one of two is away for 20 s, the other cannot tell that from an operator's choice, and saves.
Neither can be mended by choosing who saves: before the audit nobody knows of the fault, and afterwards nothing tells which of two has it. These would do, and none is built:

| way | what it takes |
|---|---|
| a snapshot counts only once another replica has confirmed its digest | both must copy the whole graph at one position, and a lone replica needs an exception |
| snapshots for each replica | twice the storage and uploads, and another catalogue |
| a checksum of the graph that each update maintains, compared when saving | work in every update's path; the only one that tells which of two is right |

**Test.** In `tests/e2e/test_disagreement.py`: `test_of_two_replicas_that_disagree_neither_replaces_the_snapshot` and `test_a_majority_replaces_the_snapshot_without_waiting_for_its_turn`.
`test_a_restart_does_not_spread_a_fault_that_no_audit_has_found_yet` is expected to fail.

**Cost.** While two replicas disagree, the log is not trimmed, so recoveries get longer, and writers wait if it fills. Each worker of a majority saves one more snapshot.
