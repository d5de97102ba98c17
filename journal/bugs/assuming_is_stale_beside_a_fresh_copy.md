# Reads with `assuming` were stale beside a fresh copy

**How it showed.** With one of two copies cut off from the log, reads that take a copy tens of milliseconds came back stale, long before their timeout.

**Found by.** The tester of the clients.

**Cause.** Once the client held a stale reply and had *asked* every server, it gave that reply within 50 ms, though the fresh copy was still working.

**Fix.** A stale reply is held while any server has yet to reply, or is fresh and said only that it had no time between two windows. A worker that puts a question off now says whether it is stale.
The wait ends after 2 s, or at 90% of what is left of the timeout.

**Test.** `test_a_fresh_copy_that_takes_its_time_is_waited_for` and the next, in `tests/client/test_questions.py`.

**Cost.** With two faults at once, one copy stale and the other hung, a marked answer takes up to 2 s.
