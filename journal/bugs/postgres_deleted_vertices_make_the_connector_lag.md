# Deleted vertices made a PostgreSQL connector lag

**Found by.** The tester of the fixes to connectors. It came with 0.8.0.

**How it showed.** With `remove_vertex`, 1.5 million rows of edges and no index on `dst`, 50 deletes a second made the connector fall behind. With the index it kept up.

**Cause.** The lookup of [orphans](postgres_orphan_of_a_removed_vertex_takes_anothers_edge.md) scanned the table for each transaction that removed a vertex. A backlog shared one scan only if it needed a survey.

**Fix.** A lookup also covers the vertices that lose a row in the changes which have already arrived. The rows that it finds are wound to each transaction as in a survey, but by reading the stream ahead.
So the deletes that arrive during one scan share the next. Rows that have changed since the transaction no longer need a survey.

**Test.** `test_a_backlog_of_deleted_vertices_shares_its_scans_of_the_edges` and the next in `tests/connectors/postgres/test_migrations.py`.

**Cost.** A lookup is now a transaction of several statements. Without an index, a delete still waits for up to two lookups, and the server scans the table as often as it can while deletes keep coming.

**Options.** Undoing the lookup would bring back a wrong graph. A survey for every backlog would pause indexed tables too, for 0.5 s.
