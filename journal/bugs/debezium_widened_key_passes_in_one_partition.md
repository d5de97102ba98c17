# A key that changed its unit passed in a topic of one partition

**Found by.** The tester of the connectors.

**How it showed.** After `DATETIME` became `DATETIME(6)`, deletes left their edges and updates doubled them.

**Cause.** The key's schema was checked only where it decides the partition.

**Fix.** The bookmark holds a hash of the logical types and scales of the key's columns. A key without a schema is caught at its first update or delete, as [an unknown key](debezium_delete_under_an_index_identity_is_lost.md).

**Test.** `test_a_key_may_get_more_bits_in_one_partition_but_no_other_unit` in `tests/connectors/test_debezium_keys.py`. `WiderHistory` has it without schemas.

**Cost.** Five bytes of each memo.

**Options.** Hashing the whole schema would also stop `int` to `bigint`, which is harmless in one partition.

**Without schemas,** a row under its new key has the same bytes as a new row wherever an unknown key is valid: in an incremental snapshot, under `no_data`, or behind a compacted gap.
So keys now need schemas, unless the mapping states `column_types_change = false`, which nothing can check. The connector stops before the first record that has none. A key of vertices' ids has no unit, and needs neither.
`test_a_key_of_another_unit_without_a_schema_is_no_second_row` shows it. Asking every mapping for that line would also have stopped topics with schemas, which are Kafka Connect's default.
