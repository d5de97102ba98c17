# A second `close` did not wait for the writes

**How it showed.** Of two threads that closed a blocking client, the second returned with a write in flight. And `close` [cancelled an `advance_clock`](clock_moves_after_its_503.md).

**Found by.** The tester of the clients.

**Cause.** `_LoopThread.stop` returned unless it was the first caller.

**Fix.** It waits for the loop's thread. Only a signal's handler that has interrupted the first `close` does not, since that would never end.

**Test.** `test_a_second_thread_that_closes_waits_for_the_first`.

**Cost.** None.
