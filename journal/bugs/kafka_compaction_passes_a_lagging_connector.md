# Compaction passed a lagging connector, and old edges stayed

**How it showed.** A row's edge moved several times while the connector was stopped, and compaction kept only the last change. The first
edge was never removed.

**Found by.** The review of `4293658`.

**Cause.** Gaps among offsets were not looked at, since transactions leave gaps too.

**Fix.** At a gap in a compacted topic, a second consumer fetches from there and counts everything, markers and aborted records included. If
an offset is missing, the connector stops. `auto.offset.reset = "earliest"` accepts the loss. What was in the topic when the connector first
began is taken as it is.

**Test.** `test_compaction_is_told_from_transactions`, with a broker that compacts.

**Cost.** A compacted topic that is written in transactions is fetched twice. The count comes from a line of librdkafka's log: if its
wording changes, connectors of such topics stop, and the test fails.
