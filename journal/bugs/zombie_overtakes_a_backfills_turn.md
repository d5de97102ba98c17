# A paused Kafka connector could lose rows of a backfill

**How it showed.** A member had read an update, heard that no table was being filled, and was paused. An incremental snapshot began, and the partition's next owner took
[its turn](debezium_change_overtakes_a_backfill.md). Then the first one woke, and sent its batch. The updated row was never added, and there was no error.

**Found by.** Reading the code. The test then showed it.

**Cause.** A turn is saved under a name of its own, and left the partition's bookmark as it was. So the old owner could still move that, with a batch that it had decoded without the turn.
Whoever read the partition again took those records to have been applied with it, and the rows that the turn owed to have been added.

**Fix.** The bookmark is moved in place before a turn is saved. Either the old owner's batch is refused, or it comes first, and the turn is taken after it.
A process that opens the partition later hears of the snapshot before its first batch.

**Test.** `test_a_zombie_that_wakes_after_its_successor_has_taken_a_turn_loses_no_row` in `tests/connectors/test_kafka.py`.

**Cost.** One request for each turn.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
Partitions take no turns now. `tests/connectors/test_debezium_histories.py` has zombies.
