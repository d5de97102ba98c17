# Debezium's times were misread after their column's precision changed (partly open)

**Found by.** The second tester of the clients and connectors.

**How it showed.** After `timestamp(6)` became `timestamp(3)`, times were read as January 1970. New rows' edges were dropped as too old, and an update removed a row's edge.

**Cause.** Debezium's unit follows the precision, and only the mapping's `time_unit` was read.

**Fix.** If the value's schema names the unit, the time is converted to the mapping's.

**Test.** `test_debeziums_time_has_the_unit_that_its_schema_gives` in `tests/connectors/test_times.py`.

**Cost.** Each record's schema is hashed, if the mapping has a `time_unit`.

**Still open.** Without schemas, such a record has the same bytes as a row of 1970. That case of the test is expected to fail.

**Options.** A stop would leave no way on, since the mapping is fixed. Refusing all times in 1970 would refuse data that counts from 0 under a manual clock.
