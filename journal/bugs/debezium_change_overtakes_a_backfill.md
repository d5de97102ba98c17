# A change that overtakes Debezium's incremental snapshot can lose an edge

**How it showed.** Debezium 3.6.3 filled an empty graph from a table of PostgreSQL's by an incremental snapshot, while an unmapped column of its rows was being updated. Of 1,733 edges,
2 were never added, and the connector ran on. With envelopes written by hand, the delete of a row that the snapshot had yet to reach removed another row's copy of the same edge.

**Found by.** A tester of the connectors. Another had suspected the second from the code.

**Cause.** A change is applied as if the graph had its old row. And Debezium leaves a row out of its chunk if it changes while that is read, as the change says what the row now is.
But an update of no mapped column adds nothing.

**Fix.** Once an incremental snapshot has brought a row that the graph lacked, each change to that table is looked up too. If the topic has not shown its old row, the right
thing depends on whether the graph had that row, and nothing proves that: a cluster that was founded empty may have been filled by any writer, and a loaded one may lack the table.
So where it matters, the connector stops and asks for `backfill`. With `"all"`, the change is an insert, and the rows that updates passed over
before are added. With `"some"`, changes are applied as they were. If an earlier change may already have taken another row's edge, it stops even with `"all"`.

The first fix knew only one partition, and a second developer who attacked it found more:

| what went wrong | now |
|---|---|
| Before its own first row of the snapshot, a partition's delete took another partition's edge. If it got no such row, its updated rows stayed out. | The table is announced under a name of its own. Each partition asks before each batch, and while it is idle. On news it reads its unsent records again, and adds the rows that it owes. If it has removed edges of rows that it never saw, it looks for those edges in what the other partitions have applied. |
| The snapshot's first row was doubled if it had been updated before, which is ordinary. | That row is looked up after the owed rows are added. |
| After `"all"` and then `"some"`, a snapshot doubled rows. After `"all"` again, it skipped some. | Each offset at which a partition began or ceased to look up changes is saved. |
| `apply_again` turned the lookups off. | Only if the topic has lost records or gained partitions. |
| Envelopes without a `source` were never looked up. | They are, if they have keys. They count as the partition's first table's, and their snapshots as incremental. |

Without a snapshot that may be incremental, nothing is looked up.

**Test.** In `tests/connectors/test_kafka.py`, `test_a_change_to_a_row_that_an_incremental_snapshot_has_yet_to_reach_loses_no_edge` and the tests that follow it.
`test_a_change_without_a_source_that_overtakes_a_snapshot_loses_no_edge` has the very records that first showed it. The recorded output of Debezium 3.6.3 now gives the table's edges, in one partition or several.

**Cost.** An incremental snapshot of a busy table will usually stop until the setting is given. After one, or after any snapshot with keys and no `source`, each new process reads the partition again at its first update or delete,
for as long as the topic has all its records. That keeps about 30 bytes for each row and entry that there ever was. `backfill = "some"` ends that.
On a busy machine, 400,000 records took about 13 s. At first, that [could cost the process its partitions](large_partition_stalls_a_connector.md).
Each process joins its group again once for each table that is filled. With several partitions, each batch asks the cluster one more question, and so does each process twice a second.
Each filled table takes one name, and one more for each partition.

**What that left open.**

- With `"some"`, a row that Debezium leaves out is lost. No fix is possible: the topic is the same, byte for byte, as if that row were outside the snapshot and already in the graph,
  and adding it then would double it. Stopping at each such change would stop at every update of a loaded row, for ever. The same holds for `apply_again` once the topic no longer shows
  which rows were applied. `test_a_row_that_is_left_out_of_a_snapshot_of_some_rows_is_added` is expected to fail.
- With `"some"`, so are [its features](debezium_backfill_loses_features.md).
- Before any snapshot, a row is deleted, another with its edge is inserted in another partition, and a lagging connector applies the two in the wrong order. Nothing records that order.
  Stopping at every such pair would stop every graph in which an edge was removed and made again, so it stops only if the delete was waiting when the connector first began.
  `test_an_edge_that_is_made_again_before_a_snapshot_may_overtake_its_delete` is expected to fail.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
A change of a key that the state lacks is an insert, and its delete removes nothing. `backfill` is gone. `tests/connectors/test_debezium_histories.py` tests it.
