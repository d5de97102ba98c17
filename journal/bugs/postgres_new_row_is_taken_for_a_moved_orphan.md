# A new row was taken for a moved orphan, and got no edge

**Found by.** The tester of the connectors' fixes. No release had it.

**How it showed.** With `remove_vertex`, a user was deleted and came back. One transaction deleted an old purchase and inserted one with the same id and a later date. The new row got no edge.

**Cause.** The attempt to [know an orphan in another partition](postgres_orphan_that_changes_partition_gets_its_edge_back.md) took any such pair for a move, even within one partition.

**Fix.** That attempt is undone. Every insert is a new row.

**Test.** `test_a_row_that_replaces_an_orphan_gets_its_edge` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** A moved orphan gets its edge back, as in 0.8.0.

**Options.** Checking the partitions' bounds would mend only a replacement within one partition. One in another partition would still lose its edge.
