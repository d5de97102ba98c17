# An orphan that moved to another partition got its edge back

**Found by.** The tester of the clients and connectors.

**How it showed.** With `remove_vertex`, a user was deleted and a purchase remained. An update of an unmapped column moved that row to another partition, and the deleted user had an edge again.

**Cause.** PostgreSQL sends such an update as a delete and an insert. The delete unlisted the orphan, and the insert was a new row.

**Tried.** An insert that followed a listed row's delete in one transaction counted as the same row if its partition key differed and the rest of its primary key did not.
That [lost the edges of new rows](postgres_new_row_is_taken_for_a_moved_orphan.md), and was undone.

**Why no listing could fix it.** The slot has the same changes for a move as for a row that is replaced by a newer one in another partition, which must get an edge. An edge whose row is in the table does less harm than a missing one.

**Fix.** `remove_vertex` [needs foreign keys](../postgres-declared-rules.md), so no row outlives its vertex. To validate them, the rows that an earlier release listed must be deleted, or their vertices put back.

**Test.** `tests/connectors/postgres/test_foreign_keys.py`.
