# Compaction during a connector's first reading lost rows and deletes

**How it showed.** A connector was killed part-way through what a compacted topic had at first, and the cleaner then ran. A row that it had applied had been deleted further
on, and only the tombstone was left: the edge stayed. Another row's insert had given way to a newer update of an unmapped column: its edge was never added.
Vertices' features went the same way, and the connector ran on.

**Found by.** A tester of the connectors, attacking [the fix for compaction before the first start](kafka_compaction_before_the_first_start.md).

**Cause.** Every gap before the topic's first end was excused, whenever it was made.

**Fix.** The bookmark counts the offsets that were skipped there. If compaction made any of them, the connector reads that history again at its end. If no more are missing
now, nothing that it applied has gone. If more are, it goes on only if the sum of Debezium's rows of edges still agrees. A later change that has displaced all
of its row's records is taken into the history, and so counts as an insert.

**Test.** `test_compaction_during_the_first_read_is_made_good_or_stops_it` in `tests/connectors/test_kafka.py`, and the last of `tests/connectors/test_compacted_history.py`.

**Cost.** A history with gaps is fetched once more, or up to three times if it has changed. Only edges from Debezium have a sum, and only up to 2 million rows. So with
other entries it also stops when the records that went did no harm, as it may if retention trims such a history meanwhile. A first reading that an earlier release
began is not checked. The count has 15 bits, so one such loss in 32,768 can pass. The largest bookmark now has no byte to spare.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
A gap passes only while no tombstone can have expired. `tests/connectors/test_debezium_histories.py` tests it.
