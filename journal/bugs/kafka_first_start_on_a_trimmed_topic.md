# A first start on a trimmed topic built part of a graph

**How it showed.** Retention had deleted three of four records. The graph got one edge, with no warning.

**Found by.** The review of `7adf3aaf`.

**Cause.** A new stream began at the first offset that the topic still had.

**Fix.** It begins at 0 in every format, and stops if that is gone. Only [`accept_loss`](../kafka-streams-by-topic.md#losses) goes past, and `auto.offset.reset` no longer does.

**Test.** `test_a_topic_that_was_trimmed_before_the_first_start_stops_it` in `tests/connectors/test_debezium.py`.

**Cost.** One more start, with the setting that the message gives.
