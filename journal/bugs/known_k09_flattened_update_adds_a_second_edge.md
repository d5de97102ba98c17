# A flattened update with a bare key added a second edge

**Found by.** The review of the known bugs.

**How it showed.** A row whose key was `7` had two edges after one update.

**Cause.** [The earlier fix](kafka_flattened_update.md) knew only keys that are objects.

**Fix.** Plain edges stop at any record that has a key, until the entry says `inserts_only = true`.

**Test.** `test_a_flattened_table_of_edges_stops_it_unless_its_records_are_all_inserts` in `tests/connectors/test_debezium.py`.

**Cost.** Every keyed topic of plain edges needs that line.
