# A Feast process that was forked while it connected never served a read

**How it showed.** A first read timed out while the gateway was paused, and the process then forked. The parent recovered with the gateway.
Every read of the child raised "not yet connected".

**Found by.** A tester of the connectors.

**Cause.** The child waited for its parent's connecting thread, and threads do not survive a fork.

**Fix.** A process starts connecting by itself, if the attempt that it finds unfinished is another's.

**Test.** `test_a_process_that_is_forked_while_connecting_connects_by_itself` in `tests/connectors/test_feast.py`.

**Cost.** None.
