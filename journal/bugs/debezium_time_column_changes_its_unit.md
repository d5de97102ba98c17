# Debezium's times were misread after their column's precision changed

**Found by.** The second tester of the clients and connectors.

**How it showed.** After `timestamp(6)` became `timestamp(3)`, times were read as January 1970. New rows' edges were dropped as too old, and an update removed a row's edge.

**Cause.** Debezium's unit follows the precision, and only the mapping's `time_unit` was read.

**Fix.** If the value's schema names the unit, the time is converted to the mapping's.

**Test.** `test_debeziums_time_has_the_unit_that_its_schema_gives` in `tests/connectors/test_times.py`.

**Cost.** Each record's schema is hashed, if the mapping has a `time_unit`.

**Without schemas,** such a record has the same bytes as a row of 1970. So an entry with a `time_unit` now needs values with schemas, unless the mapping states `column_types_change = false`. The connector stops before the first record that has none, also with `--dead-letter`.
`test_a_time_of_another_unit_without_a_schema_is_not_taken_for_1970` in `tests/connectors/test_debezium_keys.py` shows it. It costs such a mapping one line at the upgrade. Nothing can check that the line is true.

**Options.** A stop at a new unit would leave no way on, since the mapping is fixed. Refusing all times in 1970 would refuse data that counts from 0 under a manual clock.
