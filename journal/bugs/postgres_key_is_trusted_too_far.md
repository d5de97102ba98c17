# A vertex was deleted though it had a row, if its table had a key

**How it showed.** In three ways, each in silence:

- `INSERT INTO former SELECT ... FROM users; DELETE FROM users ...`, with both tables mapped, zeroed the vertex. With `remove_vertex` its edges went too.
- With `remove_vertex` and a primary key, deleting a row and inserting it again in one transaction left 0 of 50 edges.
- A vertex got a new row and lost its old one during a migration that then made a unique index. A connector that read this later zeroed it.

**Found by.** A tester of the connectors.

**Cause.** A delete from a table with a unique index was applied at once. But an index says nothing of other tables, or of the rest of the transaction. And it was
trusted for every transaction with a later id than its own, though ids are in order of beginning. Without an index, only the table that had lost the row was searched.

**Fix.** A delete is applied at once only if it merely zeroes, its type has no other table, and the index is known to be older: the commit came after the connector had
seen the index, or the index is older than the slot's `catalog_xmin`. Any other waits for its commit. The lookup and the survey cover all tables of the type, at one moment.

**Test.** `test_a_vertex_is_not_deleted_while_another_table_has_its_row` in `tests/connectors/postgres/test_migrations.py`, and the two after it.

**Cost.** Where a delete waits, the transaction's rows of that type are held in memory from there on. That includes a transaction that a connector takes up in its middle.
If a type has several tables, each transaction that deletes looks in all of them. With `remove_vertex`, a row that moves by an insert and then a delete may cost a survey.

**Tables that differ in `on_delete`.** A row moved out of a table with `remove_vertex`, and was later deleted from one without. A connector that lagged found no row, and removed
the vertex's edges. Now each delete from the first kind of table needs a survey if its type has the other kind too, which pauses the connector for 0.5 s. The test is
`test_a_connector_that_lags_keeps_the_edges_of_a_vertex_whose_last_table_keeps_them`.
