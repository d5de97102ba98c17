# The write token could make a cluster degraded

**How it showed.** A writer stored a record batch of one batch, and claimed its slot 5. The claim was acknowledged with a position, every worker
skipped it, and `status` said `degraded` until an operator dismissed it.

**Found by.** A tester of the tokens.

**Cause.** The proxy checks the batches that a record batch holds, but the sequencer gave a position to any slot that was named.

**Fix.** It already counts the additions of each slot, so it now answers `MISSING` for a slot that has no count.

**Test.** `test_a_slot_that_holds_no_batch_gets_no_position`, in `tests/log/sequencer/test_leader.py`.

**Cost.** None.
