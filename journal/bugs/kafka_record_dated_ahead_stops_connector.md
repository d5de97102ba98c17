# A record that was dated ahead made a topic seem another

**How it showed.** A topic had no id, and its oldest record was dated 50 minutes ahead. A connector began after that record, with `start = "committed"`.
At its second batch it stopped: the topic was "not what the cluster has followed".

**Found by.** A tester of [the fix for a remade topic](kafka_remade_topic_is_skipped.md).

**Cause.** The bookmark's time allowed for producers' clocks only through the records that had been read.

**Fix.** It also allows for the oldest record, once that has been accepted.

**Test.** `test_a_record_before_the_start_that_is_dated_ahead_does_not_make_it_another_topic` in `tests/connectors/test_kafka.py`.

**Cost.** None.

## Closed by a new design

[Naming a stream by its topic](../kafka-streams-by-topic.md) replaced the fix above, with its settings and most of its tests.
Records' times are no longer compared, since every topic has an id.
