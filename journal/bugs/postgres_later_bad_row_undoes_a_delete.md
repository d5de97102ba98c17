# A later bad row undid a vertex's delete

**Found by.** The tester of the clients and connectors.

**How it showed.** While the connector lagged, a vertex's row was deleted, and its id was inserted again with a null feature. With `--dead-letter`, the vertex kept the deleted row's features. Without it, the connector stopped at the valid delete.

**Cause.** To see whether a vertex has another row, the connector looks at the tables as they are now. It took a later row for harmless, since its features would only be set early. A bad row sets nothing.

**Fix.** That shortcut is gone. The tables count [only if the id's rows have not changed since](postgres_lagging_connector_removes_a_moved_vertex_early.md).

**Test.** `test_a_later_bad_row_does_not_stand_in_for_a_deleted_one` and `test_later_changes_do_not_decide_whether_a_vertex_is_deleted` in `tests/connectors/postgres/test_migrations.py`.

**Wrong guess.** Taking the shortcut only for valid rows mended this case, and left the other one.
