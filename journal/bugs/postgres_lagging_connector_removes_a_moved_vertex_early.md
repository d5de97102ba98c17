# A connector that lagged removed a moved vertex too early

**Found by.** The tester of the clients and connectors.

**How it showed.** A vertex's row moved to another table, and was deleted much later. While the connector caught up, the vertex had no features or edges from the move on.

**Cause.** The lookup took "no row now" for "no row then".

**Fix.** After a lookup, the connector reads its stream ahead to the present (`postgres/lookahead.py`). It uses what it found only if no change since has touched those ids. Otherwise [a survey](postgres_lagging_connector_removes_a_living_vertex.md) gives the rows as of the delete.

**Test.** `test_later_changes_do_not_decide_whether_a_vertex_is_deleted` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** Each lookup takes one more query, and decodes up to 2,000 messages twice. If the present is further away, or is not sent within 0.5 s, it takes a survey. Speed was not measured.

**Options.** A survey at every lookup is simpler, but would pause a connector that keeps up for 0.5 s at each delete.
