# `close` in a signal's handler could hang the process

**How it showed.** A service read in a loop with the blocking client, and its handler of SIGTERM called `close`. It hung at the second signal that was tried, and only SIGKILL ended it.

**Found by.** A tester of the clients and connectors.

**Cause.** A call holds a lock while it hands its work to the client's thread. The handler ran just then, on the same thread, and waited for that lock.

**Fix.** The lock is reentrant. A call that goes on after its handler has closed the client raises `Unavailable`.

**Test.** `test_a_signals_handler_may_call_and_close_the_blocking_client_at_any_moment` in `tests/client/test_hanging.py`.

**Cost.** None.
