# A client that waits for few ids can be refused while a crowd overloads its relay (open)

**How it showed.** In `crowd-relays`, a client that never waited for more than 284 ids had 48 reads refused as overloaded, in two bursts of under half a second.
A client with at most 1,024 ids in flight at a server is never to be refused. No answer was wrong.

**Found by.** The last check of the promises.

**Cause.** Probably that a client counts a read's ids until the server answers them, even once that read has timed out or been sent elsewhere.
The test shows that this gives such refusals. We did not show that it gave those of the run.

**Fix.** None was tried. The exemption could count only the ids that callers still wait for. The estimate of the queue should go on counting all.

**Test.** `test_a_client_that_waits_for_few_ids_is_not_refused_for_those_it_gave_up` in `tests/client/test_overload.py`, which is expected to fail.
