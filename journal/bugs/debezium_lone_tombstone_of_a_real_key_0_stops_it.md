# The lone tombstone of a real key with a 0 stops Debezium's connector (open)

**Found by.** The author of [the stop at made-up keys](debezium_made_up_key_passes_once_its_delete_is_compacted.md), as its cost.

**How it shows.** A PostgreSQL row whose key has a 0 or an empty text is deleted, and compaction leaves only its tombstone before the connector reads it. The connector stops with "whose key has a 0". With `replica_identity_has_key = true` it goes on, and nothing is lost.

**Cause.** Two histories leave the same records. In one, rows 1 and 0 are inserted and row 0 is deleted. In the other, the table has `REPLICA IDENTITY USING INDEX`, row 1 is deleted, and Debezium makes up the key 0. Compaction leaves row 1 and a tombstone of 0 in both, and only the first table has row 1.

**Test.** `test_a_real_key_of_0_may_be_deleted_and_compacted` in `tests/connectors/test_debezium_keys.py` is expected to fail. `test_a_made_up_key_stops_it_though_only_its_tombstone_is_left` has the second history.

**Options.** Passing a key that the state holds is unsafe, since the second table may have a real row 0 too. Trusting `unlogged_deletes = false` would end the stop, but mappings stated that line before it covered replica identities.
