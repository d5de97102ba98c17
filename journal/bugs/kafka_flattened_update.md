# A flattened update with no mark added a second edge

**How it showed.** By default Debezium's `ExtractNewRecordState` sends an update as the new row and nothing else. A plain topic of `[[edges]]` took it for an insert.

**Found by.** Its authors, who left it open.

**Cause.** The mapping never said whether the topic is a list of events or a table's changes, and the connector took the first.

**No reader can tell in general.** Take the records `key 7, {"a": 1, "b": 2}` twice. If 7 is a buyer, they are two purchases and two edges. If 7 is a row's id, and a column that
was left out has changed, they are one edge. The bytes are the same, and the right graphs differ. So it has to be the input's meaning, and `docs/kafka.md` states it: a plain record adds an edge.

| option | |
|---|---|
| Keep each key's last row, as for the envelope | A flattened record has no `source`, so a second snapshot would pass, and the transform can drop deletes. Both are silent. |
| Every plain topic of edges must say that it has only inserts | It breaks every such mapping, and a line that everyone must paste says nothing. |
| So must one whose records have any key | The manual has always advised keys, for the sake of order. |
| **So must one whose records are made as Kafka Connect's are** | Chosen. |

**Fix.** Plain edges stop at a record whose key is a JSON object or a `Struct{...}`, or that has a header whose name begins with `__debezium.`. Those are the keys that Connect's JSON and string
converters make of a primary key, and Debezium's current source has that prefix for its headers. `inserts_only = true` says that each record is a new row. It is a stop and not a bad record, since it holds for the whole topic,
and a dead-letter file would take all of it.

**Test.** `test_a_flattened_table_of_edges_stops_it_unless_its_records_are_all_inserts` in `tests/connectors/test_debezium.py`.

**Cost.** A topic of events with such keys or headers, as from Debezium's outbox, needs one more line. A table's changes whose key was reduced to a bare value, and which have no such header, are still read as inserts.
