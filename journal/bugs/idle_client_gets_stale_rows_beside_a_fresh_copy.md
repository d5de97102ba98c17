# An idle client got stale rows beside a fresh copy

**How it showed.** One copy restarted while a client read nothing. Later the other was cut off from the log, and the client's next read got that one's stale rows.

**Found by.** The tester of the clients.

**Cause.** The client reconnected, heard "still loading", and did not watch the worker, since it was idle. It later took that old word as proof that no copy was fresh.

**Fix.** With several replicas, a client watches a worker for as long as that says it is stale or loading, also while idle. An old word of *health* does no harm: the next read goes there and tests it.
The other option was to hold a stale answer until the other copy had spoken again. That would fail reads with short timeouts whenever it is paused.

**Test.** `test_an_idle_client_learns_that_a_stale_copy_has_recovered` in `tests/client/test_slices.py`.

**Cost.** A stale worker sends each idle client a status five times a second, and at each window.
