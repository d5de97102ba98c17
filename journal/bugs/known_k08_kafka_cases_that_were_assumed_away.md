# Three things about a topic were assumed

**Found by.** The review of the known bugs.

**How it showed.** By reading: deletes that Debezium never sends, a vertex's row that moves to another topic, and a compacted topic of vertices whose key is not the id.

**Cause.** No topic shows them, and only the manual named them.

**Fix.** `[debezium]` must state a `snapshot.mode` that fails when Debezium loses its place, `unlogged_deletes = false`, and `ids_move_between_topics = false` if topics share a type. Compaction stops plain vertices until they say `keyed_by_id = true`.

**Test.** `test_a_wrong_mapping_is_explained` in `tests/connectors/test_mapping.py`, and `test_a_compacted_plain_topic_stops_it_unless_it_has_vertices_by_their_ids` in `tests/connectors/test_debezium.py`.

**Cost.** Those lines. Debezium's repeats still show a row's older values briefly, as the manual says.

**Options.** Comparing the key with the id would have to guess each producer's encoding, and the gap may come before any record.
