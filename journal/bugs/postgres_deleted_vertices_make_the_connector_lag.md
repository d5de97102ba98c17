# Deleted vertices make a PostgreSQL connector lag

**Found by.** The tester of the fixes to connectors, before 0.8.0 was released. It is open.

**How it shows.** With `remove_vertex`, 1.5 million rows of edges and no index on `dst`, 50 deletes a second make the connector fall behind. With the index it keeps up.

**Cause.** The lookup of [orphans](postgres_orphan_of_a_removed_vertex_takes_anothers_edge.md), new in 0.8.0, scans the table for each transaction that removes a vertex. A backlog shares one scan only if it needs a survey.

**Test.** `test_a_backlog_of_deleted_vertices_shares_its_scans_of_the_edges` in `tests/connectors/postgres/test_migrations.py` is expected to fail.

**Options.** Undoing the lookup would bring back a wrong graph, which is worse. A survey for every backlog would share the scans, but pauses indexed tables too for 0.5 s. That was not tried.
