# Export hangs in a process that was forked during another export

**How it showed.** One thread was exporting when another forked. The child's own export never ended. Nor did one that a model's `forward` began while it was being exported. Nothing wrong is served. `3266c08` does the same.

**Found by.** A tester of [exports in several threads](bug-exports_in_two_threads_are_refused.md).

**Cause.** Exports take turns by locks. The child inherits them held, by a thread that it does not have. A trace's own lock cannot be taken twice.

**Fix.** None, and none was tried. New locks would not be enough, since the child also inherits the functions that the trace has replaced. Start such processes with `spawn`, or between exports.

**Test.** `test_a_process_that_is_forked_during_an_export_can_have_its_turn` in `tests/pyg/test_forks.py` is expected to fail.

**Cost.** None.
