# `serve` ignored `timeout=` while another thread wrote

**How it showed.** A read with a timeout of 0.01 s waited for all of another thread's large batch.

**Found by.** The tester of the clients.

**Cause.** Callers waited without a limit for the thread that takes the lock.

**Fix.** The caller stops waiting. A read behind a write raises `Unavailable`. A write that has a position returns it. One that has none is taken back, and raises `Overloaded`, or `OutcomeUnknown` if it is named, since another attempt may have been applied.

**Test.** `test_calls_behind_a_slow_write_end_at_their_timeouts` in `tests/pyg/test_serving.py`.

**Cost.** None. A read's own work is still not cut short, since the first of its kind may compile kernels.

**Options.** A timeout on the lock alone would miss a reader that gets the lock, and then applies another thread's batch.
