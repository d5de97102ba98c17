# An unlogged partition was copied once, and never followed

**How it showed.** A partition was made unlogged. The connector ran on, and saw none of its changes.

**Found by.** The review of `4293658`.

**Cause.** Unlogged and foreign partitions write no log, and the server lets their table be published all the same.

**Fix.** Either stops the connector, whenever it appears. Once it is logged again, [the comparison](../watching-the-tables.md) tells whether anything was
missed.

**Test.** `test_it_goes_on_once_what_stopped_it_is_undone` in `tests/connectors/postgres/test_migrations.py`.
