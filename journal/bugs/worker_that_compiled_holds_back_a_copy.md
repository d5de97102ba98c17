# A small worker that had just compiled its model held back a connector's copy

**How it showed.** One worker had a limit of 1 GiB, a model with 256 attributes on an edge, and an empty cache of kernels. A connector's copy of 400,000 rows
crawled, and once had not finished after 150 s. With the kernels cached it took about 20 s. A first `up` of a typed model at 700 MiB failed, at 104%.

**Found by.** A rerun of `connector_batch_outgrows_worker_memory`, whose set-up timed out.

**Cause.** Two things. LLVM and Numba keep what they compile: a process that had compiled everything had 862 MiB, and one that loaded the same had 273.
Collecting and trimming gave back 28. And a connector cut only batches of more than 10,000 additions to the workers' room. A smaller one that only just
fitted was held and refused again and again.

**Fix.** At the first kernel that the cache lacks, a worker has a child process compile, and then loads the result. The watch for hung workers counts that child's work.
If the child fails, the worker compiles as before. A connector goes by the room in the sequencer's last answer, and ends a small batch at an earlier transaction.
PostgreSQL's first copy is staged in batches of a small part of the room, since they can be joined but not split.

**Test.** `test_a_worker_whose_cache_lacks_kernels_is_no_larger_for_it`, `test_a_thread_that_waits_for_a_child_stands_still_only_if_the_child_does` and
`test_small_batches_end_sooner_if_room_is_short_but_their_transactions_stay_whole`, with the one after it.

**Cost.** With a cold cache, a few seconds, and a second process while it compiles. One request to the sequencer for a stream's first batch, and more while room is short.
A first copy begins only when there is some room.
