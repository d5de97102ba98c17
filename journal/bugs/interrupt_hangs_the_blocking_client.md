# Ctrl-C could hang the blocking client for ever

**How it showed.** After 20 to 1,000 interrupts, every call hung, on all threads.

**Found by.** The review of `4293658`.

**Cause.** The interrupt left the lock of a `Future` held, and the client's loop then waited for it.

**Fix.** The outcome is handed over in a `SimpleQueue`, which has no lock that Python code holds.

**Test.** `test_the_blocking_clients_loop_survives_an_interrupt_at_any_moment` in `tests/client/test_hanging.py`.
