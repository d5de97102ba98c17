# A made-up key passed once compaction had taken its delete

**Found by.** The tester of the fixes to the connectors and the clock.

**How it showed.** Under `REPLICA IDENTITY USING INDEX`, which the manual rules out, a delete and its tombstone have a key of zeros. If only the tombstone was left when the connector read, the row's edge stayed and nothing stopped.

**Cause.** [The stop](debezium_delete_under_an_index_identity_is_lost.md) needed the delete's `before`. A tombstone alone has the same bytes as that of a real row 0, and does not even name its database.

**Fix.** A tombstone of such a key that directly follows a gap stops the connector, before the bookmark passes the gap. It passes if the entries say `replica_identity_has_key`, or if a record of the topic names another database than PostgreSQL.
Once the tombstone has expired too, the topic has no trace of the delete. So the line `unlogged_deletes = false`, which every mapping must state, now names this identity among what it rules out.

**Test.** `test_a_made_up_key_stops_it_though_only_its_tombstone_is_left` and the next, in `tests/connectors/test_debezium_keys.py`.

**Cost.** A compacted topic from PostgreSQL whose real key 0 was deleted stops until its entries have that setting.

**Options.** Asking for the setting at every compacted gap would stop every valid compacted topic from PostgreSQL.
