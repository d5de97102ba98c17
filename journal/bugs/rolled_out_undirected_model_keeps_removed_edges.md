# After a rollout of an undirected model, a removal missed its edge

**How it showed.** A saved undirected graph was loaded with the stand-in, and its model was rolled out, as `up` advises. `remove_edges(b, a)` of a pair saved as (a, b) was acknowledged, and removed nothing.

**Found by.** The tester of the operator's tools.

**Cause.** What a removal finds was fixed by the cluster's first model alone. Neither the graph's files nor a later model had a say, and nothing compared them.

**Fix.** It belongs to the graph, and is decided by `Schema.with_conventions`.
- A saved undirected graph has it from the start, whatever the model, in `up`, `init` and `replay`.
- A rollout of an undirected model onto any other graph gives the new replicas a layout with the new rule. They start from a copy of the graph at one position, as for [new tables](../rolling-out-tables.md), so all of them apply the rule to the same batches, and share no snapshot with the old ones.
- Resizes keep the layout's record. Workers, backups and `ingest` read it through `Layout.schema_of`, and a backup's files pass it on to a restore.
- An upgrade mends a cluster that was loaded from a graph by 0.2.0 or later, from the log's end on.

**Test.** `tests/cluster/test_undirected_rollout.py`, and the last test of `tests/log/test_upgrading.py`.

**Cost.** That one rollout copies the graph through the command, with a backup's memory and disk. A layout has one more field.

**Options.** A refusal was simpler, but then no model that was exported with an example could ever follow the stand-in on a graph that was written to.
Changing the rule at a position for old and new replicas alike needs a record in the log, which every reader would have to know.
