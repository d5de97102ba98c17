# Export hung in a process that was forked during another export

**How it showed.** One thread was exporting when another forked. The child's own export never ended. Nor did one that a model's `forward` began while it was being exported. Nothing wrong was served. `3266c08` does the same.

**Found by.** A tester of [exports in several threads](exports_in_two_threads_are_refused.md).

**Cause.** Exports take turns by locks. The child inherits them held, by a thread that it does not have. A trace's own lock cannot be taken twice.

**Fix.** Both raise `InvalidInput` at once, which says what to do. Each export notes its process's id while it runs, so a child finds its parent's.
New locks would not be enough for the child: it also inherits the functions that the trace has replaced, a model that may be half borrowed, and perhaps Numba's lock.
Making the fork wait for the export would hang a model that waits for the thread that forks.

**Test.** `tests/pyg/test_forks.py`. The expected failure that was there asked only for a free lock in the child. The new test forks during a real trace, and again after it.

**Cost.** Such a child can never export, `serve`, or `save_graph` with `model=`, even if the fork came at a moment when no lock was held. Fork between exports, or use `spawn`.

**What that left open.** A model that waits for another thread's export still waits for ever, since exports take turns, and export cannot see what a model waits for.
`test_a_model_may_wait_for_an_export_in_another_thread` was expected to fail.

**Closed.** Since then, [the gate](../one-path-in-eval-mode.md) refuses a model that uses threads, queues, locks or `graphtide` itself, before it can wait. See `test_a_model_that_would_wait_for_an_export_in_another_thread_is_refused`.
