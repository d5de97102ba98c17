# A new client's first rows were marked in a healthy cluster

**How it showed.** With a relay, or over 32 workers, `connect` and then `read(timeout=0.2)` gave marked rows that were a fraction of a second old.

**Found by.** [The check of 0.4.0's promises](../runs/promises-of-0.4.0.md), and the tester of the record.

**Cause.** [A new client must wait](frozen_clock_leaves_rows_unmarked.md#why-a-new-client-must-wait) for the log's newest position. `connect` did so only for workers that it linked to, which here were none.

**Fix.** In those cases `connect` reads about eight ids of each slice of one partition, by the usual route, and again with `at_least` if they are behind. A replica's workers publish each window together,
so one partition speaks for all. It reads nothing if the log has not moved for 2 s, and does not wait for workers that are down or surely stale.
Linking to all workers would do too, but [a crowd cannot afford that](a_crowd_goes_round_its_relays.md).

**Test.** `test_connecting_waits_for_workers_that_it_does_not_link_to` in `tests/client/test_frozen_clocks.py`.

**Cost.** Such a `connect` takes the workers' lag longer, up to 2 s, and a client that only writes keeps a link to one relay or one partition.
