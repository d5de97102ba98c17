# A connector that lagged removed a vertex that always had a row

**How it showed.** With `on_delete = "remove_vertex"` and no unique index, a vertex got a second row, lost its first, and was updated. A connector that
saw the delete only after that removed its edges, and ran on. The same lookup had three more faults:

- If `synchronous_standby_names` matched the connector, it waited to see a commit that was waiting for it. Every commit on the server hung.
- Row-level security hid the other row, and the vertex's features became zeros.
- It deadlocked with a migration, and the connector stopped.

**Found by.** A tester of the connectors and clients.

**Cause.** To learn whether a row was left *then*, it asked the table *now*, and guessed from `xmin` which rows were older.

**Fix.** Where the table cannot tell, the connector goes back to its bookmark, reads the rows at one moment, and winds them to that transaction by the
changes in the slot (`postgres/survey.py`). The lookup also fails where a policy would hide rows, and gives way to locks after 0.5 s.

**Test.** `test_a_connector_that_lags_removes_just_the_vertices_that_had_no_row` in `tests/connectors/postgres/test_migrations.py`, and the three after it.

**Cost.** Each survey pauses the connector for 0.5 s, and decodes what the slot holds twice. One covers the backlog, up to 100,000 vertices that lose
a row. A type's only table needs none if it has [a unique index on the id](postgres_key_is_trusted_too_far.md). Row-level security on another table of vertices now stops the connector at its next delete.
