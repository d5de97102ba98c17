# A connector with a new slot or group doubled its edges

**How it showed.** A cluster was restored from a backup, and refused its old slot. Given a new slot's name, the connector copied the tables again: 20 edges
for 10 rows. Any cluster that had the tables did the same, and so did a new `group.id` with a topic.

**Found by.** A tester of the connectors and clients.

**Cause.** All that a cluster knew of a source was under the name of its slot or group.

**Fix.** Before its first update, a stream takes a claim on each kind of edge that it maps: a writer's name that is made from the source and the mapping.
Backups record those. A stream that finds another's claim stops, unless it is a group that begins where the other stopped, or is given `apply_again`.
A table has two claims, so that it is known after a renaming, and on a new server.

**Test.** `test_another_slot_does_not_copy_the_same_edges` and its neighbours in `tests/connectors/postgres/test_slots.py`, and
`test_another_group_begins_only_where_the_first_stopped` and the next in `tests/connectors/test_kafka.py`.

**Cost.** Each entry of edges takes two of the 100,000 names for a table, and one for a partition. A new shard whose database and tables have the names of
another's needs `apply_again`.

**Still open.** A connector from an earlier release takes its claims when it next starts, even if its slot is lost. One that is never started again has none, so in
that cluster a new name doubles its edges. We had a new stream look for such writers among all the cluster's names, and it waited for ever: the write token may not
read those, and a connector has no other. `test_another_slot_does_not_copy_the_edges_that_only_an_earlier_release_followed` is expected to fail.
