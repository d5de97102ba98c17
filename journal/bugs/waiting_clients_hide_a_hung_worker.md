# A few hundred waiting clients hid a worker that hung while it loaded

**How it showed.** Beside a read server with nothing published, a blocked dataflow thread was taken for hung in 5 looks of 5 while 100 clients waited.
With 300 or 1,000 it was in none, so such a worker would never have asked to be replaced.

**Found by.** Asking why [a test of that watch](../tests-that-fail-now-and-then.md) had failed once.

**Cause.** [The watch](worker_that_hangs_while_loading_is_never_replaced.md) excuses a thread while others use 2% of a core, since one of them may be compiling.
The read threads send each waiting client a status five times a second. For 300 clients that took 2.7% of a core, and it lasts as long as the hang.

**Fix.** The time of the read threads does not count. They never compile.

**Test.** `test_busy_read_threads_do_not_excuse_a_thread_that_stands_still` in `tests/node/worker/stragglers/test_usage.py`.

**Cost.** Two system calls a second for each read thread, while a worker loads.
