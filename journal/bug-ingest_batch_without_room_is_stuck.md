# A file's batch that the workers had no room for was stuck

**How it showed.** A large batch was refused for want of room, and stayed refused when `ingest` was run again with `--batch-rows 1000`.

**Found by.** The review of `4293658`.

**Cause.** The bookmark fixes a batch before it is sent, so that two processes never send different rows under one sequence.

**Fix.** A batch of more than 10,000 additions is cut to three quarters of the workers' room before it is bookmarked. If others take that
room first, it still waits until there is as much again.

**Test.** `test_a_batch_is_cut_to_the_room_that_the_workers_have`.

**Cost.** One more request to the sequencer for each such batch.

**Still open.** That wait. A process that was only paused may yet send the whole batch, so it cannot shrink until the sequencer can refuse
one sequence for good. `test_a_batch_whose_room_was_taken_after_its_bookmark_can_be_cut` is expected to fail.
