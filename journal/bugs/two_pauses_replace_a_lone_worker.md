# Two pauses of its machine had a lone worker replaced

**How it showed.** All nodes were stopped for 3 s, twice, a second apart. In two runs of three a spare then took over from the only worker, which was running again. At `3266c08` none did, in two.

**Found by.** A tester of [the fix for workers that hardly run](worker_that_hardly_runs_is_not_named.md).

**Cause.** A worker's measurements span 3 s. So for that long after a pause it still took itself to be crawling, and the evidence against it went on growing.

**Fix.** It crawls only if it was also paused since its last look. It was then kept in six runs of six, and one with 1% of a CPU was still replaced, alone or beside a peer.

**Test.** `test_a_worker_that_runs_again_after_a_pause_no_longer_crawls` in `tests/node/worker/stragglers/test_usage.py`.

**Cost.** None. A lone worker still cannot tell its own pauses from the whole cluster's, so a longer series can have it replaced.
