# A delete with a made-up key left its edge, and zeroed vertex 0

**Found by.** The tester of the connectors.

**How it showed.** Under `REPLICA IDENTITY USING INDEX`, every delete had the key `{"id":0}`. The deleted row stayed in the graph, and row 0 went.

**Cause.** PostgreSQL logs only that index's columns, and Debezium fills in the others. The connector trusted the key, and passed over the delete of a key that it did not hold.

**Fix.** The state now keeps every key that has had a record, with or without edges. An update or delete of any other key stops the connector, unless compaction, an accepted loss or `snapshot.mode = "no_data"` explains it.
That does not cover a real row 0, nor vertices, which have no state. So a delete from PostgreSQL also stops it if its key has a filler value while another column has a real one, until the entry says `replica_identity_has_key = true`.
Keys without edges add nothing to the state's sum, so earlier files stay valid. Their keys are learnt from the topic at the first start. If that is trimmed, unknown keys pass in that partition.

**Test.** `test_a_delete_whose_key_may_be_made_up_takes_no_row` and the two before it in `tests/connectors/test_debezium_keys.py`. `WiderHistory` has it too.

**Cost.** The state grows with all keys that ever existed. A table with a row 0 may need one more line.

**Options.** Telling a repeated delete by `source.ts_ms` would need no deleted keys, but would excuse all of a bulk delete after its first row. Comparing `before` with the held row says nothing under the default identity.
