# A change that overtakes Debezium's incremental snapshot can lose an edge (open)

**How it showed.** Debezium 3.6.3 filled an empty graph from a table of PostgreSQL's by an incremental snapshot, while an unmapped column of its rows was being updated. Of 1,733 edges,
2 were never added, and the connector ran on. With envelopes written by hand, the delete of a row that the snapshot had yet to reach removed another row's copy of the same edge.

**Found by.** A tester of the connectors. Another had suspected the second from the code.

**Cause.** A change is applied as if the graph had its old row. And Debezium leaves a row out of its chunk if it changes while that is read, as the change says what the row now is.
But an update of no mapped column adds nothing.

**Fix.** None. Three were worked out, and none was built, since each makes a right graph wrong:
- *Count a change as an insert if the topic has not shown its old row.* A graph that was loaded by `up --graph` has such rows. It would lose their deletes, and double their updates.
- *Do so only after a row of an incremental snapshot.* That misses the first chunk, where one of the two was. And a snapshot may be of only the rows that a loaded graph lacks,
  with the very same records. Nothing in the partition says which it is, or when a snapshot has ended.
- *At each row of a snapshot, add those that were updated just before it.* That has the same doubt. And after an upgrade in the middle of a snapshot, rows would count as added that never were.

A fix needs a setting which says that the graph began without the table. Until then, use Debezium's ordinary snapshot, or take the incremental one while the table is idle.
A second incremental snapshot adds the rows that were left out, while the topic is whole. It does not bring back a copy that was removed.

**Test.** `test_a_change_to_a_row_that_an_incremental_snapshot_has_yet_to_reach_loses_no_edge` in `tests/connectors/test_kafka.py`, which is expected to fail.

**Cost.** None.
