# Through Debezium, a vertex that has a row can be deleted

**How it showed.** With the changes of `UPDATE users SET id = id + 1` on two rows, the vertex that one row left and the other took had zeros. With `on_delete = "remove_vertex"`, the delete and
the insert of a row that moves to another partition of its table removed the vertex's edge. The envelopes were written by hand.

**Found by.** Comparing the Kafka connector with [the PostgreSQL connector's fix](postgres_renumbering_zeroes_features.md).

**Cause.** Each record is applied by itself. The PostgreSQL connector nets a transaction's rows, and asks the table before it deletes a vertex.

**Fix, in part.** Debezium publishes an update of a key as a delete and an insert, and the delete has the new key in the header `__debezium.newkey`. If that has the old id, `remove_vertex` now
leaves the vertex alone (`kafka/changed_keys.py`). That covers a key such as `(id, region)`, and so a move that the database logs as an update.
It is done only if the topic has one partition. Otherwise the old key's records may be applied last, and without their delete they would bring back a vertex that has since gone.

**Cost.** With `remove_vertex`, each record's headers are read, and the broker may be asked how many partitions there are when a key changes.

**What that left open.** A topic does not say enough for the rest.

*A move in PostgreSQL* is logged as a delete and an insert, so it has no header. Up to that delete, the topic is just what it would be after a real one. The insert may come at any later time,
and nothing in the topic marks a transaction's end. To wait for it would leave real deletes unapplied, and to stop would stop at all of them.

*A changed key that lacks the id* does not say whether the id has changed too.

*A renumbering* has headers. These rules were tried on a model of the records, for a delete of an id that an update of the same transaction has just taken:

| rule | what it breaks that works now |
|---|---|
| Pass over the delete, or stop at it | Swapping two ids by way of a spare one. The spare vertex would stay, or the connector would stop. |
| Do so if its old row is not the one that took the id | The same swap under PostgreSQL's default identity, where an old row [has only its key](debezium_placeholder_deletes_vertex_0.md). And it misses rows with equal features. |
| Do so if the id has had more inserts than deletes | The same swap, if Debezium repeats an insert. And it misses rows that are older than the topic's records. |

With repeats filtered out, counting would be right for a topic that has all its records. Each process would have to read its partitions again, and keep a number for every vertex.
No rule is right for every topic. Take rows that differ only in their ids, and were loaded with `up --graph`. Adding 1 to the ids of rows 1 and 2 gives the same changes and headers as adding 1 twice to a lone row 1.
Vertex 2 must stay in the first case, and go in the second.

**Test.** In `tests/connectors/test_kafka.py`, `test_a_vertex_whose_row_gets_another_key_is_removed_only_if_its_id_changes` and the next.
`test_a_vertex_whose_id_another_row_has_taken_keeps_that_rows_features` and the next are expected to fail.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
The key must be the id, `remove_vertex` is refused, and an update of a key stops the connector unless the mapping says that the key is not deferrable. That a row never moves to another topic is a stated assumption, since two topics have no order. `tests/connectors/test_debezium.py` tests it.
