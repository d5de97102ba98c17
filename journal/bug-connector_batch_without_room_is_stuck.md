# A connector's batch waits if another writer takes its room

**Open.** Nothing is lost or applied twice.

**How it shows.** Near the workers' limit, a Kafka or PostgreSQL connector cuts a batch to the room, and bookmarks it. If another writer takes that room first,
the batch waits until there is as much again, though a smaller one would fit. A restart does not help. Removals, a higher limit or a resize do.

**Found by.** Reading, while [the same bug of `ingest`](bug-ingest_batch_without_room_is_stuck.md) was fixed.

**Cause.** The bookmark fixes a batch's range of offsets, so that two processes never send different records under one sequence.

**What was considered.** The sequencer can abandon a batch, as it does for `ingest`. But a stream knows its memo only at a batch's two ends, and a bookmark
has no room to count parts. So the bookmark would have to go back to the batch's start, and both connectors take a bookmark without records to mean
that nothing has been applied. A mistake there would apply records twice, which is worse than this wait. No fix has been written.

**Test.** `test_a_batch_whose_room_was_taken_after_its_bookmark_is_cut` in `tests/connectors/test_streams.py` is expected to fail.
