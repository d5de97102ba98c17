# Entries that exchanged values passed for the same mapping

**How it showed.** Two entries of a table exchanged their kinds. The connector went on, and edges outlived their row.

**Found by.** The review of `4293658`.

**Cause.** The mapping's checksum pooled the values of all of a table's entries.

**Fix.** The bookmark also holds a checksum that keeps the entries apart. An older bookmark gains it at its next move.

**Test.** `test_a_table_may_be_named_in_two_ways_and_its_entries_may_not_exchange_values` in `tests/connectors/postgres/test_migrations.py`.
