# Widening a column of features stopped the connector

**How it showed.** After `ALTER x TYPE float8[]` it said that the rows were no longer those that it had followed, though the graph was right.

**Found by.** A tester of the connectors and clients.

**Cause.** A row's checksum was of its text, and `0.1` had become `0.10000000149011612`.

**Fix.** Features and attributes count as the 32-bit floats that the graph holds.

**Test.** `test_a_column_of_features_may_be_widened_but_not_rounded` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** They are parsed once more. With 100 rows in each transaction, `benchmarks/connectors.py` took 86,000 updates a second before, and 83,000
after this and the fixes beside it. That is one run of each, on 3 cores of a very busy machine.
