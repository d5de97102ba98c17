# A connector with a new slot or group doubled its edges

**How it showed.** A cluster was restored from a backup, and refused its old slot. Given a new slot's name, the connector copied the tables again: 20 edges
for 10 rows. Any cluster that had the tables did the same, and so did a new `group.id` with a topic.

**Found by.** A tester of the connectors and clients.

**Cause.** All that a cluster knew of a source was under the name of its slot or group.

**Fix.** Before its first update, a stream takes a claim on each kind of edge that it maps: a writer's name that is made from the source and the mapping.
Backups record those. A stream that finds another's claim stops, unless it is a group that begins where the other stopped, or is given `apply_again`.
A table has [several claims](connector_claims_miss_other_names.md), so that it is known after a renaming, and on a new server.

**Test.** `test_another_slot_does_not_copy_the_same_edges` and its neighbours in `tests/connectors/postgres/test_slots.py`, and
`test_another_group_begins_only_where_the_first_stopped` and the next in `tests/connectors/test_kafka.py`.

**Cost.** Each entry of edges takes three of the 100,000 names for a table, and one for a partition. A new shard whose database and tables have the names of
another's needs `apply_again`.

**Streams of earlier releases.** One takes its claims when it next starts, even if its slot is lost. One that was never started again had none, so a new name doubled its
edges. A connector cannot look for those: the write token may not list the writers. So each new leader of the log lists the streams that have left no receipt, under
names that a connector can make, before it answers for any bookmark. A new slot stops at any such slot, and a new group at one that read its partition.
The tests are `test_another_slot_does_not_copy_the_edges_that_only_an_earlier_release_followed` and
`test_another_group_begins_only_where_one_of_an_earlier_release_stopped`.

That costs one name for each such stream. An old bookmark does not say which edges it had, so until the old connector has run once, even a new one with other edges
needs `apply_again`.

**Since replaced.** Claims, receipts, `apply_again` and their tests are gone. [A new source now names the others](../naming-the-other-sources.md).
