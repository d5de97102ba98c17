# An orphan that moved to another partition got its edge back (partly open)

**Found by.** The tester of the clients and connectors.

**How it showed.** With `remove_vertex`, a user was deleted and a purchase remained. An update of an unmapped column moved that row to another partition, and the deleted user had an edge again.

**Cause.** PostgreSQL sends such an update as a delete and an insert. The delete unlisted the orphan, and the insert was a new row.

**Fix.** An insert that follows a listed row's delete in one transaction is the same row if its partition key differs and the rest of its primary key does not. That rest must have an unmapped column. No batch ends between the two changes.

**Test.** `test_an_orphan_stays_one_in_another_partition_and_its_replacement_is_none` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** A row that is deleted and at once inserted into another partition, with the same id and edge, counts as moved.

**Still open.** Without such an id, a moved orphan still gets its edge back. That is the expected failure `test_an_orphan_without_an_id_is_known_in_another_partition` in `tests/connectors/postgres/test_listings.py`.
The slot has the same changes for a move as for a row that is replaced by a newer one, which must get an edge. Taking both for moves would lose that edge.
