# Renumbering rows zeroed their features

**How it showed.** After `UPDATE users SET id = id + 1` under a deferrable key, 4 of 5 vertices had zeros. Inserting a vertex's new row before
deleting its old one did the same.

**Found by.** The review of `4293658`.

**Cause.** Each row that gave up an id zeroed that vertex, though another row had just taken it.

**Fix.** The rows are netted, [as for a row that moves](postgres_moving_a_row_removes_its_edges.md). The other row may be from an earlier
transaction, so the table is asked before a vertex is deleted.

**Test.** `test_a_vertex_may_have_two_rows_for_a_while` in `tests/connectors/postgres/test_migrations.py`.
