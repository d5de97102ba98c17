# A trim after a mended loss condemned a whole copy

**How it showed.** Two log nodes started with a bad bit in each shard's first block, and the third was down. They served for 22 s.
At about the first trim, one said that it lacked records of all three shards, and later discarded its copy. No batch was lost. It was seen once, and did not repeat.

**Found by.** The tester of the fix for copied losses. No release had it.

**Cause.** Inferred from the code. Raft's log can bring back a block that the server dropped as it started. If `Trims` had asked about
the loss before that, it kept the answer, and applied it to the next trim without asking again.

**Fix.** The answer is forgotten once the copy is seen to lack nothing. This costs nothing.

**Test.** `test_a_loss_that_raft_has_replayed_does_not_turn_the_next_trim_into_one`, in `tests/log/nats/test_inspection.py`.
