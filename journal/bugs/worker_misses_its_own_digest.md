# A worker that missed its own digest compared it with no other

**How it showed.** On starved cores, a test of disagreement failed once. The worker had heard two other digests, but not its own. Until that stripe's next audit, such a worker neither withholds rows that are in dispute nor replaces a suspect snapshot.

**Found by.** A tester who ran the suite with more jobs than cores.

**Cause.** A worker learned its own digest only when the log brought its announcement back. Any message may be lost, as when a connection moves to another server.

**Fix.** It notes its digest as it announces it, and ignores the echo.

**Test.** `test_a_worker_compares_its_digest_once_whether_or_not_the_log_brings_it_back` in `tests/node/worker/test_auditing.py`.

**Cost.** None. Another replica's digest can still be lost, and that stripe is then compared at its next audit.
