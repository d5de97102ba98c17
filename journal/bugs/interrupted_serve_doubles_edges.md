# Ctrl-C during a write to `serve` applied it twice

**How it showed.** About one interrupt in four left wrong rows for good, with no error.

**Found by.** The review of `4293658`.

**Cause.** The window ran on the caller's thread, and an interrupt could leave the graph half changed. The next call applied the
batch on top of that.

**Fix.** The caller only puts the write in a queue, in one step, and waits. Another thread, which no signal reaches, applies all
that is queued, and every later call waits for that. If the graph itself fails half-way, as for lack of memory, all later calls
are refused.

**Test.** `test_an_interrupt_at_any_moment_leaves_a_write_applied_once_or_not_at_all` and the test after it, in
`tests/pyg/test_serving.py`.

**Cost.** Each call of `serve` starts a thread.
