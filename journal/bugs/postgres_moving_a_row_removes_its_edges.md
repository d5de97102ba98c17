# Moving a vertex's row to another partition removed its edges

**How it showed.** With `on_delete = "remove_vertex"`, an update of an unmapped column left a vertex none of its 50 edges.

**Found by.** The review of `4293658`.

**Cause.** The server sends such an update as a delete and an insert, and each was applied by itself.

**Fix.** Unless a unique index on the id [rules this out](postgres_key_is_trusted_too_far.md), the rows of each vertex are netted over the transaction, in `postgres/net_rows.py`. A vertex
is deleted only if it has no row left.

**Test.** `test_a_row_that_moves_to_another_partition_is_not_deleted` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** For such a table, the connector holds a transaction's rows in memory, and asks the table about the ids that it deletes.
