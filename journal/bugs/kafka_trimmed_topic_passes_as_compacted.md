# A topic that was trimmed and then made compact-only passed as compacted

**How it showed.** Retention deleted a topic's first records, and then its `cleanup.policy` became `compact`. A first start built part of the graph, and said nothing.

**Found by.** Its authors, who thought that nothing shows the difference.

**Cause.** A partition that began after offset 0 was excused if the policy was `compact`. That assumed that compaction moves a partition's start. In Apache Kafka it does not: the cleaner keeps the first segment's base offset.
KAFKA-7556 asks for that to change, and its pull request (apache/kafka 9590) was closed. We read that, and ran only the tests' broker, which agrees.

**Fix.** A start beyond the next offset always stops the connector. The policy is no longer read.

**Test.** `test_a_topic_that_was_trimmed_and_then_made_compacted_stops_it` in `tests/connectors/test_kafka.py`.

**Cost.** A broker whose compaction does move the start needs an `accept_loss` at the first start.
