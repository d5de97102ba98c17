# Loss on the log's own network evicted the only worker

**How it showed.** A cluster had one worker and a spare, each on its own machine. A fifth of all packets to and from the log were lost, for
both alike. The spare took over, and was then called `lossy` itself.

**Found by.** A tester of the fixes for stragglers.

**Cause.** [An earlier fix](worker_far_from_the_log_is_never_replaced.md) has a worker blame its links to the log unless its witnesses
have the same trouble, and a lone worker has none. The spare looked at its own links only for delay, and only at that instant.

**Fix.** A spare watches its links to the log as a worker does. If the holder has no peer on another machine, the spare is the witness: it
declines a request about the network if its own links were bad in the last 12 s, for which a request can outlast its cause.

**Test.** `test_a_spare_that_had_bad_links_to_the_log_too_leaves_a_lone_worker_in_its_place` in `tests/node/worker/assignments/test_search.py`.

**Cost.** Three system calls a second in each spare. `status` still names the lone worker, which cannot tell whose network is bad.
