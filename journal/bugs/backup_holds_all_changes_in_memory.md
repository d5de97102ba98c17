# A backup held in memory all that had changed since the last snapshot

**How it showed.** `backup` and `rollout --graph` took memory in proportion to the log after the snapshot, with no bound.

**Found by.** The review of known bugs. The docs had it as a limit.

**Cause.** The log was kept in a scratch file, but a partition's records were then read and applied all at once.

**Fix.** They are applied in rounds of whole batches: 64 MiB of records, or an eighth of the snapshot if that is more. Each round but the last writes a scratch snapshot for the next.
Expired edges are left out only after the last, since a removal without a time may still have to find them. Rounds of a fixed size would copy a large snapshot too often.

**Test.** `tests/cluster/test_capture.py`, and the cases `a batch at a time` in `tests/cluster/test_backup.py`.

**Cost.** Each further round reads and writes the whole snapshot once, and indexes its vertices in memory. The scratch folder needs room for two more snapshots.

**What remains.** One process must still read the log as fast as it is written, or writers wait. We did not run a backup of 200 shares.
