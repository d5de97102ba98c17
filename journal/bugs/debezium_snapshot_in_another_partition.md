# A snapshot of Debezium's doubled the rows that came in another partition

**How it showed.** Twenty rows were inserted, the topic was given a second partition, and an incremental snapshot was taken. The edges of the rows whose keys now led to the new partition
were doubled, and the connector ran on. So were those of rows without keys, in any topic with several partitions.

**Found by.** A tester of the connectors, attacking [the fix for snapshots that doubled edges](debezium_snapshot_doubles_edges.md).

**Cause.** A snapshot's row is looked up only in its own partition.

**Fix.** A row that is not found there is a bad record if it may have been in another. For an incremental snapshot, that is if the topic has gained partitions since the connector first began,
or if it has several and the row has no key. For a table's first ordinary snapshot, it is if the row is in an added partition.

Kafka does not say whether partitions were added before the connector first began. But the last partition has no record from before it was added. So at its first row of a snapshot,
a process reads the other partitions as far as the time of that one's oldest record, and keeps where each row was first. A snapshot's row that was first in another is a bad record too.
This relies on the records' times being in order, as they are when Kafka Connect or the broker sets them.

**Test.** `test_a_snapshot_does_not_double_a_row_that_has_moved_to_another_partition` in `tests/connectors/test_kafka.py`.
`test_a_row_that_moves_to_another_partition_after_its_snapshot_stops_nothing` shows what must still pass.

**Cost.** Those snapshots need `apply_again`, even if the graph does lack their rows. During an incremental one, the brokers are asked two more questions whenever the connector has caught up.
Each process reads the records that are older than the last partition's, once, and keeps 16 bytes for each of their rows. In a topic that never gained partitions those are few,
unless its last partition is left empty.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
A key outside its default partition, or a new number of partitions, stops the connector. `tests/connectors/test_debezium.py` tests it.
