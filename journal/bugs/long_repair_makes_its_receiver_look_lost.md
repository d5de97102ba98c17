# A long repair made its receiver look lost

**How it showed.** It was found by reading, and never seen. Both other holders send a store what it lacks. The second was refused, since the file existed, and took that for a failure.
After 30 s of it, the store would have been reported lost, and its copy made again elsewhere. Between machines, any snapshot of over 480 MB took that long.

**Found by.** The work on streaming snapshots.

**Cause.** A refusal did not say that the blob was on its way.

**Fix.** It says so, and the second sender waits.

**Test.** `tests/snapshots/stores/test_intake.py` has the refusal.

**Cost.** None.
