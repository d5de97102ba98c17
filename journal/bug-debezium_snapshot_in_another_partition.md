# A snapshot of Debezium's doubled the rows that came in another partition

**How it showed.** Twenty rows were inserted, the topic was given a second partition, and an incremental snapshot was taken. The edges of the rows whose keys now led to the new partition
were doubled, and the connector ran on. So were those of rows without keys, in any topic with several partitions.

**Found by.** A tester of the connectors, attacking [the fix for snapshots that doubled edges](bug-debezium_snapshot_doubles_edges.md).

**Cause.** A snapshot's row is looked up only in its own partition.

**Fix.** A row that is not found there is a bad record if it may have been in another. For an incremental snapshot, that is if the topic has gained partitions since the connector first began,
or if it has several and the row has no key. For a table's first ordinary snapshot, it is if the row is in an added partition.

**Test.** `test_a_snapshot_does_not_double_a_row_that_has_moved_to_another_partition` in `tests/connectors/test_kafka.py`.

**Cost.** Those snapshots need `apply_again`, even if the graph does lack their rows. During an incremental one, the brokers are asked two more questions whenever the connector has caught up.

**Still open.** Partitions that were added before the connector first began, if the topic still had records from before that. Kafka does not say that it happened. To find out,
every process would have to read the whole topic and keep all its keys, within `max.poll.interval.ms`. That was not built: it would stall large topics that never changed.
The test's last case is expected to fail.
