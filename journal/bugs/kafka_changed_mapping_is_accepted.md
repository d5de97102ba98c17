# A changed Kafka mapping left edges behind

**How it showed.** After `kind` was changed, a row's delete removed an edge of the new kind. The old edge stayed, with no message.

**Found by.** The review of `7adf3aaf`.

**Cause.** A bookmark did not say which mapping its records had had.

**Fix.** It holds [the mapping's digest](../kafka-streams-by-topic.md), and another mapping is refused.

**Test.** `test_a_mapping_may_change_only_before_its_first_record` in `tests/connectors/test_debezium.py`.

**Cost.** Another mapping needs an `alias`, also for vertices.
