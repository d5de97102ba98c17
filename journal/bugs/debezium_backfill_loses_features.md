# An update that overtook Debezium's incremental snapshot left a vertex without features

**How it showed.** With envelopes written by hand, an update of an unmapped column stood in for a row of the snapshot, as [Debezium has it](debezium_change_overtakes_a_backfill.md)
when a row changes while its chunk is read. That vertex never got its features, and the connector ran on.

**Found by.** A tester of the clients and connectors. Another had suspected it from the code.

**Cause.** An update set features only if they differed from those of its old row, which the graph never had. It may come before any sign of the snapshot, and looks like any other.

**Fix.** Such an update sets the features too, as one without an old row always did. Each partition remembers up to 30,000 vertices for which it has done that, or applied an insert,
so that a celebrity's row which keeps changing does not keep its neighbours stale. If the unchanged row is a bad one, nothing is set and nothing is refused.

A successor remembers none, so its repeat of a batch can have more updates than the batch had. Either gives the same graph. A repeat that is too large to send is abandoned, and cut again.

**Test.** `test_a_vertex_that_is_updated_before_an_incremental_snapshot_brings_it_has_its_features` and the test after it, in `tests/connectors/test_kafka.py`.
`test_a_repeat_that_has_outgrown_a_batch_is_cut_again` in `tests/connectors/test_streams.py`.

**Cost.** Debezium's records are parsed once more for each entry of vertices, and a partition takes up to 3 MB more for each. Where updates of unmapped columns are spread over many rows,
nearly each is now a write, and makes the workers recompute that vertex's neighbours. It also replaces any features that another writer has given the vertex.
`backfill = "some"` says that the graph has the rows which no snapshot brings, so it turns all this off. A row that is left out is then [lost as its edges are](debezium_change_overtakes_a_backfill.md).

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
Every update sets its vertex's features. `tests/connectors/test_debezium_histories.py` tests it.
