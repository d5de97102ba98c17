# An overload on crowded cores evicted a worker

**How it showed.** Two clusters shared four cores under a flood of writes. One worker was called `starved`, a spare on the same cores took
over, and was then starved itself.

**Found by.** Checking that the fixes for stragglers evict no healthy worker.

**Cause.** The dataflow runs at a low priority, which it can leave only between windows. In a long window beside busy programs it got a fifth
of a core or less. The spare tested itself at normal priority, and so seemed twice as good.

**Fix.** A worker that is named as starved runs the spare's test too, and the spare has to do twice as well as that.

**Test.** `test_a_starved_worker_gives_spares_the_share_of_cpu_that_their_own_test_finds_there` in `tests/node/worker/stragglers/test_watch.py`.

**Cost.** One thread spins for half a second each time that a worker is named as starved.
