# One caller's `assuming` starved the other callers of its gateway

**Found by.** The tester of the clients, after [the fix at the worker](known_k16_assuming_starves_other_readers.md).

**How it showed.** Beside 1,000 dear reads in flight, a one-id `assuming`, `edges` and `features` got 503. Beside 100, so did another caller's read of the same size.

**Cause.** The backlog took all 256 places on the gateway's link, so the other lanes never reached the worker.

**Fix.** A lane may have at most three open questions for each place that is free.

**Test.** `tests/client/test_question_links.py`.

**Cost.** A client has at most 192 questions of one kind open on a link, where it had 256.

**Second fix, in 0.9.0.** Callers at different addresses still shared a lane. Now each question has an *origin*: a hash of the HTTP caller's address, or of the client's connection to a relay.
Within a lane, origins take turns at the worker, and no origin takes all of the lane's places on the link.
An origin is not a lane of its own. If it were, a gateway's callers at 100 addresses would take all places again, and 100 turns for each of another client's.

On a real gateway, beside 100 dear reads in flight, all 8 such reads from another address were answered within 0.3 s. From the backlog's own address, 7 of 8 got 503 after 2 s.

Its tests are the case `origin` in `tests/node/worker/test_answers.py`, the second in `tests/client/test_question_links.py`, and `test_a_gateways_questions_say_which_address_they_are_for`.
It costs 8 bytes in each question, and a new format of reads.

**The limit.** Two callers at one address, as behind a load balancer, still share a queue for reads of about one size. No fix can exist at the gateway.
Their requests have the same token, address and size, and each has a connection of its own. So 101 requests of one caller look exactly like 100 of one and 1 of another.
The case `alike at a gateway` in `tests/node/worker/test_answers.py` is expected to fail.
