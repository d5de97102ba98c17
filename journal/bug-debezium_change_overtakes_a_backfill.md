# A change that overtakes Debezium's incremental snapshot can lose an edge (partly open)

**How it showed.** Debezium 3.6.3 filled an empty graph from a table of PostgreSQL's by an incremental snapshot, while an unmapped column of its rows was being updated. Of 1,733 edges,
2 were never added, and the connector ran on. With envelopes written by hand, the delete of a row that the snapshot had yet to reach removed another row's copy of the same edge.

**Found by.** A tester of the connectors. Another had suspected the second from the code.

**Cause.** A change is applied as if the graph had its old row. And Debezium leaves a row out of its chunk if it changes while that is read, as the change says what the row now is.
But an update of no mapped column adds nothing.

**Fix.** Once an incremental snapshot has brought a row that the graph lacked, each change to that table is looked up too. If the topic has not shown its old row, the right
thing depends on whether the graph had that row, and nothing proves that: a cluster that was founded empty may have been filled by any writer, and a loaded one may lack the table.
So where it matters, the connector stops and asks for `backfill`. With `"all"`, the change is an insert, and the snapshot's first row brings with it the rows that updates passed over
before. With `"some"`, changes are applied as they were. If an earlier change may already have taken another row's edge, it stops even with `"all"`.

The offset of that first row is saved under a name of its own. So after an upgrade in the middle of a snapshot, no row counts as added that never was.
Without an incremental snapshot, nothing is looked up.

**Test.** In `tests/connectors/test_kafka.py`, `test_a_change_to_a_row_that_an_incremental_snapshot_has_yet_to_reach_loses_no_edge`,
`test_it_stops_until_it_is_told_whether_the_graph_had_a_row_that_no_snapshot_has_brought` and `test_an_edge_that_was_taken_before_an_incremental_snapshot_began_stops_it`.

**Cost.** An incremental snapshot of a busy table will usually stop until the setting is given. After one, each new process reads the partition again at its first update or delete,
for as long as the topic has all its records. That must take less than `max.poll.interval.ms`, and keeps about 30 bytes for each row and entry that there ever was. `backfill = "some"` ends that.
Each partition asks the cluster one more question when it is assigned, and one that has had such a snapshot takes one more name.

**Still open.** A partition knows only its own records. Before its first row of the snapshot, a change can still take the same edge from a row of another partition, and if the snapshot
never brings it a row, its updated rows stay out. `test_a_partition_that_an_incremental_snapshot_has_yet_to_reach_takes_no_edge_from_another` is expected to fail.
With `apply_again` or `backfill = "some"`, a row of the snapshot that changes before it is brought can be lost as before. [Features](bug-debezium_backfill_loses_features.md) are safe only with `"all"`.
