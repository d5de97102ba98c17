# `ingest` doubled a list of both directions after a rollout

**How it showed.** A cluster began empty with the stand-in, and was given an undirected model. PyG's `edge_index` was then accepted, and each pair became two edges.

**Found by.** The tester of the operator's tools.

**Cause.** `ingest` went by the first model's idea of which edges are undirected.

**Fix.** It asks the layout that serves, as [removals](rolled_out_undirected_model_keeps_removed_edges.md) do.

**Test.** `tests/cluster/test_undirected_rollout.py`.

**Cost.** None.
