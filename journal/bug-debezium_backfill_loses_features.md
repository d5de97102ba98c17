# An update that overtakes Debezium's incremental snapshot can leave a vertex without features (partly open)

**How it showed.** With envelopes written by hand, an update of an unmapped column stood in for a row of the snapshot, as [Debezium has it](bug-debezium_change_overtakes_a_backfill.md)
when a row changes while its chunk is read. That vertex never got its features, even with `backfill = "all"`, and the connector ran on.

**Found by.** A tester of the clients and connectors. Another had suspected it from the code.

**Cause.** An update sets features only if they differ from those of its old row, which the graph never had.

**Fix.** With `backfill = "all"`, every update sets them.

**Test.** `test_a_vertex_that_is_updated_before_an_incremental_snapshot_brings_it_has_its_features` in `tests/connectors/test_kafka.py`. Without the setting, it is expected to fail.

**Cost.** With that setting, the records of a topic with vertices are parsed once more, and each update of an unmapped column makes the workers recompute that vertex's neighbours.

**Still open.** Without the setting, the features are lost as before. The update comes before any sign of the snapshot, and looks like any other. Two fixes were worked out, and not built.
Setting features at every update would have each change of a celebrity's unmapped column make reads stale, for all users. Doing so only at a vertex's first update in each process
would make a successor's repeat of a batch larger than the batch was, and perhaps too large to send.
