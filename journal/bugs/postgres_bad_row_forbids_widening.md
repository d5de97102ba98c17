# One bad row kept a column from being widened

**How it showed.** A row with a null among its features had been set aside in the dead-letter file. After `ALTER x TYPE float8[]`, the connector said
that the rows were no longer those that it had followed.

**Found by.** A tester of [the fix for widened columns](postgres_widened_column_stops_connector.md).

**Cause.** The checksum of such a row was still of its text.

**Fix.** Each number in that text counts as a 32-bit float.

**Test.** `test_a_bad_row_does_not_keep_its_column_from_being_widened` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** None.
