# Replicas that disagreed both went on serving

**How it showed.** The documents admitted it. An audit that found two replicas' digests different only made `status` degraded, though one
of them was certainly giving wrong rows.

**Found by.** The review of `4293658`.

**Cause.** Nobody can tell which of two is right, and restarting both could load the wrong one's snapshot into the right one.

**Fix.** A worker whose digest no majority shares gives no rows, to reads or to dumps, until that stripe is found equal or it is restarted.
It keeps up meanwhile. A worker that has found its own fault, and is repairing it, announces no digest.

**Test.** `tests/e2e/test_disagreement.py`, and the last test of `tests/node/worker/test_dumps.py`.

**Cost.** With two replicas, a fault of one machine's memory now makes a partition unavailable until an operator acts. Wrong rows can
still be read until the audit comes to their stripe: no audit can prevent that.
