# A made-up key passes once compaction has taken its delete

**Open.** **Found by.** The tester of the fixes to the connectors and the clock.

**How it shows.** Under `REPLICA IDENTITY USING INDEX`, which the manual rules out, a delete and its tombstone have a key of zeros. If only the tombstone is left when the connector reads, the row's edge stays and nothing stops.

**Cause.** [The stop](debezium_delete_under_an_index_identity_is_lost.md) needs the delete's `before`. A tombstone alone has the same bytes as that of a real row 0, and does not even name its database.

**Options, not tried.** Require `replica_identity_has_key` of every mapping, or at any tombstone that has such a key and may have lost its delete. Both would stop valid mappings until they state it.

**Test.** `test_a_made_up_key_stops_it_though_only_its_tombstone_is_left` is expected to fail.
