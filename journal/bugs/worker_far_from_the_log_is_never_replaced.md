# A worker that was far from the log was never replaced

**How it showed.** With 400 ms of delay each way between one worker and the log, half of all reads were stale, and a spare stood idle. With its
other links as slow too, the spare took over.

**Found by.** A tester of clocks and hung disks.

**Cause.** A worker blamed its network only by comparing itself with the workers across its bad links, and the log's link has none.

**Fix.** It watches its links to all of the log's servers. It blames itself if most are bad, among them the one in use, and it waits for the
log, while its witnesses do neither. So one bad server, a stalled log and an overload are not held against it. A spare that is farther from
the log than the replica is declines.

**Test.** `test_a_worker_that_alone_waits_for_the_log_over_bad_links_is_blamed`, and the two after it, in
`tests/node/worker/stragglers/test_diagnosis.py`, and one in `test_watch.py` beside it.

**Cost.** Two more system calls a second in each worker.
