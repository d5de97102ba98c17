# Through Debezium, a vertex that has a row can be deleted (open)

**How it showed.** With the changes of `UPDATE users SET id = id + 1` on two rows, the vertex that one row left and the other took had zeros. With `on_delete = "remove_vertex"`, the delete and
the insert of a row that moves to another partition of its table removed the vertex's edge. The envelopes were written by hand.

**Found by.** Comparing the Kafka connector with [the PostgreSQL connector's fix](bug-postgres_renumbering_zeroes_features.md).

**Cause.** Each record is applied by itself. The PostgreSQL connector nets a transaction's rows, and asks the table before it deletes a vertex.

**Still open.** A topic allows neither in general:

- A move's delete looks like any other. Its insert may be in another of the topic's partitions, or be published much later, and nothing in the topic marks a transaction's end.
- Two rows of one vertex may have different keys, and so be in partitions that have no order.
- Within a partition, a delete could be passed over if its old row is not the one that last set the vertex. But an old row that [has only its key](bug-debezium_placeholder_deletes_vertex_0.md)
  differs too, so real deletes would be lost under PostgreSQL's default identity.

What is left to try is to count each vertex's rows in a partition, which a process that takes over would have to read again. That would mend a renumbering of primary keys, but not a move.

**Test.** In `tests/connectors/test_kafka.py`, `test_a_vertex_whose_id_another_row_has_taken_keeps_that_rows_features` and the next are expected to fail.
