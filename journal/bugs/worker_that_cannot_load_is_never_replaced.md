# A worker that could not load its snapshot was never replaced

**How it showed.** By reading: a worker that starts while it reaches the log, but neither its peers nor the stores, keeps its assignment
and retries for ever. In a large cluster the stores are on the peers' machines, so one cut does that.

**Found by.** Trying variants of [the loss of large packets](worker_that_loses_large_packets_is_not_replaced.md).

**Cause.** A worker began to watch itself only once it had loaded its partition.

**Fix.** After a download has failed, it probes a few peers that answer over the log. If most are out of reach for 5 s, it is `cut off`, and
a spare that reaches them takes over.

**Test.** `test_a_worker_that_cannot_load_and_reaches_no_living_peer_asks_to_be_replaced` in `tests/node/worker/stragglers/test_watch.py`.

**Cost.** None while downloads succeed.
