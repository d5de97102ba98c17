# A forgotten partition went on without its checks

**How it showed.** After `writers forget`, a mapping with `src` and `dst` exchanged was accepted. So was a second snapshot of Debezium's vertices, whose missing row kept its features.

**Found by.** The tester of the clients and connectors.

**Cause.** Those checks compare with the bookmark. The group's offset kept only its sequence, so the rest was taken afresh.

**Fix.** The whole bookmark is committed with the offset, and a forgotten partition goes on from that. Refusing to go on at all would have broken a documented way.
An offset that the operator sets by hand still begins the checks anew, as on a first start.

**Test.** `test_a_forgotten_partition_goes_on_only_from_an_offset_that_is_known_to_be_right` in `tests/connectors/test_kafka.py`.

**Cost.** Up to 372 characters of metadata with each committed offset, where Kafka allows 4,096 by default. A partition that is forgotten before 0.9.0 has committed for it needs its offset set by hand. The tester of this fix met that stop. It stays, since the old offset cannot show the mapping, and the changelog has the step.
