# Compaction went unnoticed once it had been turned off

**How it showed.** Compaction took a row's insert while the connector was stopped, or before it had begun. The topic's `cleanup.policy` was then set to `delete`. The connector ran on,
and the row's edge was never added. After the first fix, it still did so if one process was paused, or lagged, all the while.

**Found by.** A tester of the connectors. Another showed the paused process.

**Cause.** A gap among the offsets was looked into only if the topic's policy allowed compaction at that moment.

**Fix.** Every gap is looked into, whatever the policy. The first fix did that only for what the topic had when the process began.

**Test.** `test_compaction_is_noticed_after_it_has_been_turned_off` and `test_compaction_is_noticed_by_a_process_that_was_paused_until_it_had_been_turned_off` in `tests/connectors/test_kafka.py`.

**Cost.** A topic with transactions is fetched twice, as a compacted one already was, and so are records that are read again. A transaction over 8 partitions was applied after 0.09 s
with and without that (medians of 25, with the tests' broker). A backlog was not measured. A connector also stops if retention takes such a gap before it is looked into. In a first reading, the rows
before the first gap have no sum, so Debezium's edges stop there if there were any: turn compaction on again before the first start.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
Gaps are still judged whatever the policy now is. `tests/connectors/test_kafka.py` tests it.
