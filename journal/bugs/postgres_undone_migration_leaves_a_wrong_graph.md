# Changes between a migration and its undoing left a wrong graph

**Found by.** The tester of the connectors.

**How it showed.** A row stood in for a detached one and was deleted, which zeroed a vertex that had a row. A row of a briefly attached partition was deleted and inserted, which added an edge.

**Cause.** The comparison had only sums, which have no order. And a unique index was trusted for a time when a partition was outside it.

**Fix.** The comparison also finds the rows that the slot deletes and brings back, and stops unless the tables had enough copies of them at the bookmark.
Until the stream reaches the comparison's moment, a deleted vertex is looked up in its table, whatever its indexes. The memo says so, and a successor compares again.

**Test.** `test_a_row_that_stood_in_for_a_detached_one_does_not_take_its_vertex_along` and the next in `tests/connectors/postgres/test_migrations.py`. The random migrations have two more seeds.

**Cost.** A second reading of the tables if there are such rows, and memory for a checksum of each row in the slot.

**Options.** Applying the changes as one net change would mend the edges too, but would give up the order of transactions after every harmless migration.
