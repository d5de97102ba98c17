# Truncating a partition left its edges

**How it showed.** A partition was truncated and loaded again. The graph had 100 edges for 50 rows. Dropping, attaching and detaching one, or
rewriting a column, were as silent.

**Found by.** The review of `4293658`.

**Cause.** The server sends none of these, and the catalogue was read only on connecting.

**Fix.** The catalogue is read before each move of the bookmark. If it has changed, [the comparison](../watching-the-tables.md) tells whether rows came
or went, also after a restart.

**Test.** `test_rows_that_change_unsent_stop_it_until_the_difference_is_accepted` and `test_ordinary_migrations_do_not_stop_it` in
`tests/connectors/postgres/test_migrations.py`, and `test_random_migrations.py` beside it.

**Cost.** One query for each batch, and a checksum of each row. After a migration, the tables are read once more while changes wait. Dropping a
partition that has rows now stops the connector.
