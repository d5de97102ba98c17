# A worker that two replicas had outvoted spread its wrong graph to them

**How it showed.** We spoiled the features in the memory of one of three replicas. The audit outvoted it, and it withheld its rows. Then a sound worker was killed,
and restarted. All 3,000 rows were now wrong and unmarked, and the last sound worker withheld its own.

**Found by.** A tester of workers and snapshots.

**Cause.** Replicas share their snapshots, and a worker skips its turn if another has saved since. So one worker tends to save them all, and it went on after it was outvoted.

**Fix.** A worker saves none while a majority shares another digest than its own. The others then take their turns.
[The steps for an operator](../../docs/operations.md#replicas-that-disagree) now have the sound one of two save first.

**Test.** `test_an_outvoted_worker_saves_no_snapshot_for_the_others_to_load` in `tests/e2e/test_disagreement.py`.

**Cost.** If the others are lost too, the log grows until the outvoted worker is restarted. Two replicas, and a snapshot from before the audit found the fault,
are [another bug](spoiled_snapshot_outlives_its_audit.md).
