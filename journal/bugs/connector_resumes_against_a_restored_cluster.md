# A connector applied its source again to a restored cluster

**How it showed.** A cluster was restored from a backup, and its connector said to drop the old slot. It then copied the tables on top of the graph,
which doubled every edge. By reading, a Kafka group without offsets would do the same, and one with `start = "committed"`
would skip all since the backup.

**Found by.** The review of `4293658`.

**Cause.** A restored cluster has no bookmarks, so it looked like one that had never followed anything.

**Fix.** `backup.json` names the slots and topics that were followed, and a cluster that is loaded from it keeps the names. Such a slot is refused,
and such a topic needs offsets that were set by hand. A connector that outlives its cluster stops, as every client does.

**Test.** `test_a_restored_cluster_does_not_copy_the_tables_again` in `tests/connectors/postgres/test_slots.py`, and
`test_a_restored_cluster_needs_offsets_that_were_set_by_hand` in `tests/connectors/test_kafka.py`.

**Cost.** `backup.json` has a new field. Older backups lack it, and `--loaders` [read it only later](restore_by_loaders_forgets_the_backup.md).

**Since replaced.** A backup no longer lists its sources, but [holds their bookmarks](../writers-in-backups.md). After an older backup, every source is new, and [must name the graph](../naming-the-other-sources.md).
