# A resize retired a sound replica for new ones that gave no rows

**How it showed.** During a resize to two replicas, the memory of one new worker was spoiled, and both withheld their rows, as they should. The old replica
still answered. The resize retired it and reported success, and then every read failed.

**Found by.** A tester of [the fix for `status` and `ready`](withholding_worker_is_called_fresh.md), from its author's lead.

**Cause.** The handover judged a worker by its lag alone. So did the gateway's page and metrics, so the alert on `graphtide_lag_seconds` would have stayed silent.

**Fix.** The handover waits for such a worker, and names it. If the dispute outlasts the timeout, the new replicas are withdrawn. The gateway gives it the
state `withheld`, and no lag.

**Test.** `test_a_resize_does_not_hand_over_to_a_worker_that_withholds_its_rows` in `tests/e2e/test_disagreement.py`, and
`test_rows_that_are_withheld_count_as_missing_however_new_they_are` in `tests/gateway/test_overview.py`.

**Cost.** A worker's `state` in `/v1/status` and in `graphtide_workers` has one more value.
