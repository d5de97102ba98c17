# A rollout left the only snapshots on the old machines

**How it showed.** Beyond 16 workers, `rollout` returned, the old machines were switched off, and three partitions were on no disk. The next
restart of their workers lost them.

**Found by.** The review of `4293658`.

**Cause.** Spares' stores take snapshots too, but only the stores of the old replicas' workers were emptied. Emptying them even moved copies
onto the old spares. A withdrawal, and a worker that had been evicted earlier, left the same gap.

**Fix.** Nothing says which spares will go with the old machines. So a handover or a withdrawal retires every worker node's store but those
of the workers that serve. A retired store's copy does not count, and the command returns only once every snapshot is safe without them.

**Test.** `tests/snapshots/test_placement.py` ends a replacement with all copies on spares, kills those, and loads every partition.

**Cost.** New spares' stores are retired too, until a later resize or rollout gives them an assignment. `status` waits for copies while they
are moved.
