# A row that outlived its vertex was mistaken for another

**Found by.** The tester of the fixes to connectors.

**How it showed.** With `remove_vertex`, a migration changed the columns of a table without a lasting primary key. The delete of [an orphan](postgres_orphan_of_a_removed_vertex_takes_anothers_edge.md) then took a newer row's equal edge.

**Cause.** 0.8.0 listed an orphan by its whole row and by its key, as far as the role could read them. An orphan that fitted neither listing counted as an ordinary row.

**Fix.** Orphans are counted by their edge alone, which no migration of other columns changes. What is listed by its whole row and key is a *twin*: a row that comes with an equal edge while there are such orphans.
A twin comes from the slot, so all its columns count, whatever the role may read. Any other row with that edge is an orphan. The listings of 0.8.0 are still honoured.

**Test.** `test_an_orphan_is_told_from_a_row_with_an_equal_edge` in `tests/connectors/postgres/test_migrations.py`, and the seeded histories in `tests/connectors/postgres/test_listings.py`.

**Cost.** While any row is listed, each inserted row takes one more digest, or three if a row is too far ahead or was listed by 0.8.0. Speed was not measured. An orphan has one entry in place of two.

**What 0.9.0 left.** If a migration changes a twin's columns while its orphan exists, and it has no lasting key, it counts as the orphan. Deleting it first leaves its edge until the orphan is deleted too.
The error now has one direction: no row loses its edge, and no edge outlasts the rows that equal it. 0.8.0 was right in this order of the deletes, and took the twin's edge in the other.
A migration may give either row any values without sending them, so neither the slot nor the table shows which one was deleted.

**Options.** Requiring a primary key would refuse tables of events that have always been followed, and a key can be migrated too. Stopping at each migration of a table with orphans would stop a valid source.

**Closed in 0.10.0.** `remove_vertex` [needs foreign keys](../postgres-declared-rules.md), so no new orphan arises. Old listings are honoured. If one is taken by a twin, the edge that stays is that of a row which the table still has.
The tests are in `tests/connectors/postgres/test_foreign_keys.py`.
