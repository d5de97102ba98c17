# A table that was swapped was no longer followed

**How it showed.** After a new table was renamed to a mapped name, the graph had 1 of 51 edges, with a lag of 0. A table that left the publication for
a while lost rows for good.

**Found by.** The review of `4293658`.

**Cause.** Names and the publication were checked only on connecting, and changes of other tables are passed over.

**Fix.** Both are checked before each move of the bookmark. A name that stands for another table stops the connector. A publication that was altered,
even if it was put back, starts [the comparison](../watching-the-tables.md).

**Test.** `test_it_goes_on_once_what_stopped_it_is_undone` in `tests/connectors/postgres/test_migrations.py`.
