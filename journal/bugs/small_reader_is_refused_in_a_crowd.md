# A client that waited for few ids was refused while a crowd overloaded its relay

**How it showed.** In `crowd-relays`, a client that never waited for more than 284 ids had 48 reads refused as overloaded, in two bursts of under half a second.
A client with at most 1,024 ids in flight at a server is never to be refused. No answer was wrong.

**Found by.** The last check of the promises.

**Cause.** A client counts a read's ids until the server answers them, even once that read has timed out or been sent elsewhere.
The test shows that this gave such refusals. We infer that it gave those of the run.

**Fix.** A client whose callers wait for at most 1,024 ids in all, with the new read's, refuses nothing. One that waits for more still counts all that a server has not answered, since they queue there.
A first version left out the new read and those not yet sent, and a tester got large reads and bursts past it. With that version, two more runs of `crowd-relays` broke no rule.
A second version added up the bundles in flight. But a bundle outlives a read that has timed out beside a more patient one, and ends only just after a cancelled caller has woken, so both were still refused.
Now each read counts from its beginning to its end.

**Test.** `test_a_client_that_waits_for_few_ids_is_not_refused_for_those_it_gave_up`, and the three tests after it, in `tests/client/test_overload.py`.

**Cost.** Such a client goes on sending to a busy server, however many of its reads time out. Every read has one more callback: with 200 reads of 10 ids at a time, a read took the client 21 to 23 µs, up from 18 to 21.
