# One caller's `assuming` starved the other callers of its gateway

**Found by.** The tester of the clients, after [the fix at the worker](known_k16_assuming_starves_other_readers.md).

**How it showed.** Beside 1,000 dear reads in flight, a one-id `assuming`, `edges` and `features` got 503. Beside 100, so did another caller's read of the same size.

**Cause.** The backlog took all 256 places on the gateway's link, so the other lanes never reached the worker.

**Fix.** A lane may have at most three open questions for each place that is free.

**Test.** `tests/client/test_question_links.py`.

**Cost.** A client has at most 192 questions of one kind open on a link, where it had 256.

**The limit.** The second case stays. Those requests have the same token, address and size as the backlog's, and each has a connection of its own, so nothing tells the two callers apart.
The case `alike at a gateway` in `tests/node/worker/test_answers.py` is expected to fail. Callers at different addresses share a lane too: telling those apart would take a new field in each question.
