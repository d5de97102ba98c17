# Renaming the key of a table of edges stopped the connector

**Found by.** The tester of the fixes to connectors, before 0.8.0 was released.

**How it showed.** With `remove_vertex`, a vertex was deleted just after an unmapped key was renamed or dropped. The connector ended with `column "id" does not exist`.

**Cause.** The lookup of [orphans](postgres_orphan_of_a_removed_vertex_takes_anothers_edge.md) selects the columns that the table had when the connection began.

**Fix.** A missing column counts as a change of shape, so the connector goes back to its bookmark and reads the catalogue again.

**Test.** `test_a_vertex_is_removed_just_after_a_key_of_edges_is_renamed` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** One new connection and comparison of the tables.
