# A later bad row undid a vertex's delete

**Found by.** The tester of the clients and connectors.

**How it showed.** While the connector lagged, a vertex's row was deleted, and its id was inserted again with a null feature. With `--dead-letter`, the vertex kept the deleted row's features. Without it, the connector stopped at the valid delete.

**Cause.** To see whether a vertex has another row, the connector looks at the tables as they are now. It took a later row for harmless, since its features would only be set early. A bad row sets nothing.

**Fix.** That shortcut is taken only for valid rows. Otherwise [a survey](postgres_lagging_connector_removes_a_living_vertex.md) finds the rows as of the delete.

**Test.** `test_a_later_bad_row_does_not_stand_in_for_a_deleted_one` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** One survey for a backlog that has such a row.

**Options.** A survey whenever any row is found would pause the connector each time that a row moves between tables in two transactions.
