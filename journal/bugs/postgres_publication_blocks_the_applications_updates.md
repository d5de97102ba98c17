# The connector's publication made the application's UPDATEs fail

**Found by.** A run on PostgreSQL 18, with a generated column that the mapping did not use.

**How it showed.** Once the connector had made its publication, the server refused every `UPDATE` and `DELETE` of the table, also after the connector was stopped.
On any version, a new partition without a primary key did the same.

**Cause.** From version 18, generated columns are part of `REPLICA IDENTITY FULL`, and must be published. A virtual one cannot be. A new partition does not inherit that identity.

**Fix.** The publication has stored columns, a table with a virtual one is refused, and [an event trigger cures later migrations](../postgres-declared-rules.md).

**Test.** `tests/connectors/postgres/test_publications.py`.

**Limit.** Only a superuser may make the trigger. Without it, such a migration makes the statements fail until a connector that owns the table runs the cure, or the owner does.
There is no cure if the slot's publication is for all tables or for a schema, or if a table without a primary key gets a generated column that another publication cannot send.
