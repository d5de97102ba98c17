# An expired tombstone hid a delete from a connector that lagged

**How it showed.** While the connector was stopped, a row was deleted. Compaction kept only its tombstone, and then let that expire. Nothing came
after it but aborted transactions. The connector went on without a word, and the edge stayed.

**Found by.** A tester of [the fix for compaction](kafka_compaction_passes_a_lagging_connector.md).

**Cause.** Only a gap before a record was examined. One before the partition's end was taken to be of transactions.

**Fix.** Both are examined, so the connector stops.

**Test.** `test_compaction_of_the_last_records_stops_it` in `tests/connectors/test_kafka.py`.

**Cost.** In a compacted topic that is written in transactions, a connector that has caught up also fetches each last marker again. With four partitions,
a commit took a median of 0.12 s to be applied before, and 0.2 s after. That is one run of each, on a very busy machine.
