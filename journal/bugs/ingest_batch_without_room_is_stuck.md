# A file's batch that the workers had no room for was stuck

**How it showed.** A large batch was refused for want of room, and stayed refused when `ingest` was run again with `--batch-rows 1000`.

**Found by.** The review of `4293658`.

**Cause.** The bookmark fixes a batch before it is sent, so that two processes never send different rows under one sequence. And one that was only paused
may yet send the whole batch.

**Fix.** A batch of more than 10,000 additions is cut to three quarters of the workers' room before it is bookmarked. If it is refused all the same, or a later run has a lower
`--batch-rows`, it is replaced by its first rows. In one step the sequencer checks that it has not been applied, moves the bookmark, and refuses its sequence for good.
The bookmark counts such sequences, and later batches skip them.

**Test.** `test_a_batch_is_cut_to_the_room_that_the_workers_have` and the three after it, and `test_a_sequence_is_either_applied_or_abandoned_for_good`.

**Cost.** One more request to the sequencer for each large batch, and two for each that is replaced. One more field in a cut, and in a request to move a bookmark.
A bookmark that has skipped a sequence has format 2, which older code refuses.
