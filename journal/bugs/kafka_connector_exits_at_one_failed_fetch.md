# One failed fetch ended the Kafka connector

**Found by.** A review, with librdkafka's mock broker.

**Cause.** The library hands most of a broker's errors to the application as messages, and then fetches the same offset again. The connector stopped at all but three.
Its other readers did worse. To the check of gaps, a failed fetch was a lost record. To the check that a topic is still the same, it was a yes. An error in place of the group's offset was no offset.

**Fix.** `broker_errors.py` has the one rule. A broker's error passes unless it is a refusal that only an operator can mend. The library's own errors pass only if they are listed, since after some it skips records.

**Test.** `tests/connectors/test_broker_errors.py`.

**Cost.** For a topic that was deleted, or a broker that keeps failing, the connector waits and warns. Its lag shows that.

**Options.** A list of the codes that pass would stop at each one that a later Kafka adds.
