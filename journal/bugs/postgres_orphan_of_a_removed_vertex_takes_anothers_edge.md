# A row that outlived its vertex took another row's edge

**Found by.** The tester of the clients and connectors.

**How it showed.** With `on_delete = "remove_vertex"`, a user was deleted and a purchase row remained. The user came back and bought the same item. Deleting the old row then removed the new row's edge.

**Cause.** Nothing recorded the rows whose edges had gone with a vertex.

**Fix.** Before it removes a vertex, the connector looks it up in the mapping's tables of edges. If those rows have changed since, it winds them back to that transaction. They are listed in [`SLOT_held`](postgres_row_once_dated_ahead_takes_anothers_edge.md) by [their edge](postgres_orphan_is_mistaken_for_an_equal_row.md).
A listed row's delete removes nothing. An update of another column leaves its edge removed, as before.

**Test.** `test_a_row_that_outlives_its_vertex_takes_no_other_rows_edge` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** Up to two queries for each entry of edges, in each transaction that removes vertices. Without an index, each is a scan. A survey pauses the connector for at least 0.5 s, and decodes the slot three times.
Each such row takes up to one entry in the table and in memory until it is deleted. Speed was not measured.

**Limits.** Rows that outlived their vertex before 0.8.0 are not listed. Nor are those of another slot or topic, or of a vertex that a client removes.

**Options.** Refusing `remove_vertex` without a foreign key would refuse a documented use. Leaving the edges would keep what the setting promises to remove.
