# A child that was forked during a write to `serve` read wrong rows

**How it showed.** Its rows were of no position, and unmarked. Other children crashed or hung.

**Found by.** The tester of the clients.

**Cause.** The child inherited half a window, and the lock as held. Its new thread often had the dead owner's id, and went on with the half-changed graph.

**Fix.** A fork first takes the lock of every served graph. The child gets a new lock, and none of the writes that were waiting.

**Test.** `test_a_fork_waits_for_the_write_that_is_being_applied` in `tests/pyg/test_serving.py`.

**Cost.** A fork waits for one window.

**Options.** Refusing in such a child was simpler, but `connect`'s client works there.
