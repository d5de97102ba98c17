# A worker that gave no rows was called fresh, and ready

**How it showed.** The memory of one of two replicas was spoiled, and both withheld their rows, as they should. `status` warned of both, but
showed each as `fresh`, and `ready` succeeded, which lets a rolling restart go on to the next node.

**Found by.** A tester of the log and the workers, from an earlier tester's lead.

**Cause.** A worker that withholds its rows keeps up, and its status said only that.

**Fix.** Its status now says `withheld`. The table of `status` shows that, and `ready` fails. `up` does not wait for it, since restarting the
suspect is the cure. `resize` and the gateway [were mended later](resize_hands_over_to_withholding_workers.md).

**Test.** `test_a_worker_that_withholds_its_rows_is_neither_fresh_nor_ready` in `tests/e2e/test_disagreement.py`.

**Cost.** One more field in a worker's status.
