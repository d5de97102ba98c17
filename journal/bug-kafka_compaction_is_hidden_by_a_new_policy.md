# Compaction went unnoticed once it had been turned off

**How it showed.** Compaction took a row's insert while the connector was stopped, or before it had begun. The topic's `cleanup.policy` was then set to `delete`. The connector ran on,
and the row's edge was never added.

**Found by.** A tester of the connectors.

**Cause.** A gap among the offsets was looked into only if the topic's policy allowed compaction at that moment.

**Fix.** Every gap in what the topic had when the process began is looked into, whatever the policy.

**Test.** `test_compaction_is_noticed_after_it_has_been_turned_off` in `tests/connectors/test_kafka.py`.

**Cost.** A backlog with transactions is fetched twice, as a compacted topic's already was, and so are records that are read again. That was not measured. In a first reading, the rows
before the first gap have no sum, so Debezium's edges stop there if there were any: turn compaction on again before the first start. A policy that is turned on and off
while one process lags is still not noticed.
