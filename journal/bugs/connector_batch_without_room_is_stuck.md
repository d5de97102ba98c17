# A connector's batch waited if another writer took its room

**How it showed.** Near the workers' limit, a Kafka or PostgreSQL connector cuts a batch to the room, and bookmarks it. If another writer took that room first,
the batch waited until there was as much again, though a smaller one would fit. A restart did not help.

**Found by.** Reading, while [the same bug of `ingest`](ingest_batch_without_room_is_stuck.md) was fixed.

**Cause.** The bookmark fixes a batch's range of offsets, so that two processes never send different records under one sequence.

**Fix.** The sequencer abandons the batch, as it does for `ingest`, and in the same step the bookmark goes back to the batch's start, with the memo that it had there.
The connector then goes back to its bookmarks, and cuts the records to the room. A bookmark without records no longer means that nothing has been applied,
unless its sequence is 0. A batch that is one record, or one small transaction, cannot be cut, and waits as before.
Additions that follow many removals were not all counted, so a batch could be cut too large each time. Now they are.

**Test.** `test_a_batch_whose_room_was_taken_after_its_bookmark_is_cut` and the next three in `tests/connectors/test_streams.py`.

**Cost.** Each time, a Kafka connector leaves its group and joins it again, and a PostgreSQL connector connects again. Lines of the dead-letter file may be repeated.
