# One overloaded worker gets reads of its relay's whole stretch refused (open)

**Found by.** The review of the promises, as L34.

**How it shows.** A client floods one worker with reads through a relay. Its read of five ids of another, idle worker behind that relay then raises `Unavailable`, and blames the idle one.
The contract says that a lagging partition holds up only reads of its own vertices. A client that waits for at most 1,024 ids is not refused, and no answer is wrong.

**Cause.** A relay's answers have one flag for "busy", which it sets while any of its workers is busy. The client keeps one backlog for each relay, and `RelayedRoute.waits_s` gives its wait to every partition of the stretch.

**Tried.** We had the relay not pass on its workers' flag. A flood was then not refused at all within 20 s, and `test_the_excess_is_refused_and_every_other_read_is_answered` failed.

**Fix.** None. The relay would have to say which partitions are busy, and the client would need a backlog for each partition behind each relay.
One backlog would not do: the other partitions' answers would raise its rate, and so hide the queue. That changes the format of reads, and adds work to each.

**Test.** `test_a_busy_worker_gets_no_read_of_another_behind_its_relay_refused`, in `tests/client/test_overload.py`, is expected to fail. It has real servers in one process. This was not run on a cluster.
