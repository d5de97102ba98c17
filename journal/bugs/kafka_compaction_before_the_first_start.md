# A topic that was compacted before the first start lost edges

**How it showed.** Compaction had left only an update of some rows. One had changed no mapped column, so its edge was never added. Another had moved from an edge
that a second row also had, and removed that row's copy. A vertex's features were missed in the same way. The connector ran on.

**Found by.** A developer, following up [the fix for a lagging connector](kafka_compaction_passes_a_lagging_connector.md).

**Cause.** What was in the topic at first was read as changes, though the rows that they changed had never been applied.

**Fix.** Once a record of that history is missing, the connector remembers each key's row. A change of a key that has none is an insert. One of another row than
was applied stops it. A successor reads the keys again, and checks them against a sum in the bookmark.

**Test.** `test_what_compaction_left_before_the_first_start_gives_each_row_once` in `tests/connectors/test_kafka.py`, and `tests/connectors/test_compacted_history.py`.

**Cost.** That history is parsed once more, and may be fetched three times. Beyond 2 million keys in a partition, an update of a key that is not remembered
stops the connector. So does a restart in that history, if compaction has meanwhile taken a row that was applied.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
What is left of a key is simply its last record. `tests/connectors/test_debezium_histories.py` tests it.
