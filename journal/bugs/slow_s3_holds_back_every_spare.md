# While S3 was slow, no straggler was replaced, and a dead worker only late

**How it showed.** S3 works, but each request takes 1.7 s. A dead worker's place was taken after 11 s instead of 4. A worker that was cut off from
its peers was not replaced in 50 s, until S3 was quick again. No release had this bug.

**Found by.** A tester of [the fix for a worker that cannot reach S3](worker_cut_off_from_s3_is_never_replaced.md).

**Cause.** A spare took two requests that lasted over 3 s in all for a lost route, whatever the takeover was for.

**Fix.** Before it replaces a living worker, a spare has a download's patience, and after a long test it looks whether that worker still asks. For a
dead worker it waits 2 s, and only an error or a connection that takes over 1.5 s holds it back. The 3 s remain for `cannot load`, where holder and
spare must make the same test.

**Test.** `test_a_bucket_that_is_only_slow_holds_no_spare_back` in `tests/node/worker/stragglers/test_bucket.py`, and
`test_a_spare_whose_test_took_long_replaces_only_a_straggler_that_still_asks` in `tests/node/worker/assignments/test_search.py`.

**Cost.** A spare that waits for S3 counts no heartbeats meanwhile, though it could load nothing then. One that connects to S3 and gets no answer may
take a dead worker's place before a sound spare does, and is replaced in turn.
