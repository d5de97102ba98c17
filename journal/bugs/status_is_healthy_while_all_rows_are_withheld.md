# `status --json` was healthy while no worker gave rows

**Found by.** The tester who checked a record of requests against the promises.

**How it showed.** Two replicas disagreed, so both withheld their rows. `amiss` was null and `up` succeeded, though the text of `status` said "degraded".

**Cause.** `_amiss_among_workers` took a worker that is not stale for one that gives fresh rows.

**Fix.** It asks `gives_fresh_rows`, as the readiness probe does.

**Test.** `test_workers_that_withhold_their_rows_are_not_healthy`, in `tests/cluster/test_status.py`.

**Cost.** None.
