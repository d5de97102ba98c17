# A spare that had just started evicted a lone worker when the log's network was bad

**How it showed.** A replica has one worker, and 30% of the packets between the log and everyone else are lost. A spare that was started
meanwhile replaced the healthy worker within seconds, and did no better.

**Found by.** Trying to break [the spares on Ray](bug-ray_never_replaces_a_straggler.md), which have always just started.

**Cause.** A lone worker has no witness, so a spare declines if its own links to the log have lately been bad. A new one had seen nothing yet.

**Fix.** It answers that question only once it has watched its links for 7 s.

**Test.** `test_a_spare_that_has_just_started_watches_its_links_to_the_log_before_it_trusts_them` in
`tests/node/worker/assignments/test_search.py`.

**Cost.** A new spare replaces a lone worker that has a bad network up to 7 s later.
