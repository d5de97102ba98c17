# A deleted vertex made the connector load all its rows whole

**Found by.** The tester of the clients and connectors. It came with 0.8.0.

**How it showed.** With `remove_vertex`, a vertex had 50,000 rows with an unmapped text of 10 KB. Its delete took the connector from about 130 MB to over 1.1 GB.

**Cause.** An orphan was listed by its whole row, so the lookup read every column.

**Fix.** [Orphans are counted by their edge](postgres_orphan_is_mistaken_for_an_equal_row.md), and the lookup reads only the mapped columns.

**Test.** `test_looking_for_orphans_reads_only_the_mapped_columns` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** None. Memory still grows with the number of those rows, as their listings do.
