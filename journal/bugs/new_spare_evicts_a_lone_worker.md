# A spare that had just started evicted a lone worker when the log's network was bad

**How it showed.** A replica has one worker, and 30% of the packets between the log and everyone else are lost. A spare that was started
meanwhile replaced the healthy worker within seconds, and did no better.

**Found by.** Trying to break [the spares on Ray](ray_never_replaces_a_straggler.md), which have always just started.

**Cause.** A lone worker has no witness, so a spare declines if its own links to the log have lately been bad. A new one had seen nothing yet.

**Fix.** A spare takes its own start for the end of such trouble, so it declines for as long as a request can outlast its cause. At first it only
watched its links for 7 s, and then acted on the request that it had heard before. A tester of that fix found that a spare which started as the
losses ended still evicted the worker, by then fresh for 5 s.

**Test.** `test_a_spare_that_had_bad_links_to_the_log_too_leaves_a_lone_worker_in_its_place` in `tests/node/worker/assignments/test_search.py`.

**Cost.** A spare replaces no lone worker for a bad network in its first 12 s.
