# A row that outlived its vertex was mistaken for another

**Found by.** The tester of the fixes to connectors, before 0.8.0 was released.

**How it showed.** With `remove_vertex`, a deleted row's edge stayed if its table's primary key was deferrable, or had been added since a vertex was removed. After a change of the key, an orphan's delete took a newer row's edge.

**Cause.** [An orphan](postgres_orphan_of_a_removed_vertex_takes_anothers_edge.md) was listed by the primary key of the moment, or else by its edge alone.

**Fix.** It is listed by its whole row, and again by any primary key. Either listing identifies it, so it survives a change of the key or of the columns.

**Test.** `test_an_orphan_is_told_from_a_row_with_an_equal_edge` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** A lookup reads all the columns that the role may read. An orphan with a key has two entries. A migration can leave one of them listed for good.

**Still open.** If a migration changes an orphan's columns, and it has no lasting key that is not deferrable, its delete takes an equal edge, as in 0.7.0. That is the test's expected failure.
If another row equals it in every column that the role may read, the first of their deletes counts as the orphan's. The edge then stays until both are deleted, where 0.7.0 removed it at the first.

**Options.** The whole row alone would forget every orphan at a new column with a default. Undoing the listing would bring back a wrong graph that needs no migration.
