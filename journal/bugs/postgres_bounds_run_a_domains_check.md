# A connector ran a domain's check, if a table was partitioned by an array of it

**How it showed.** A partition that lacked `REPLICA IDENTITY FULL` sent only a row's key. To [try that against its bounds](postgres_row_of_nulls_is_taken_for_a_key.md), the connector
cast it to the column's type. That ran the domain's check, which the table's owner wrote, under the connector's role.

**Found by.** A tester of the clients and connectors. Another had suspected it from the code.

**Cause.** Only bounds on base types are tried, but PostgreSQL counts every array as one.

**Fix.** An array counts only if its elements are of a base type, or an enumeration.

**Test.** `test_bounds_on_an_array_of_a_domain_do_not_have_its_check_run` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** Such bounds show nothing, like those on the domain itself.
