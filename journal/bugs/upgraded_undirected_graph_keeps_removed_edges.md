# An undirected graph from 0.4.0 still missed reversed removals (partly open)

**Found by.** The tester of the operator's tools.

**How it showed.** 0.4.0 had loaded a saved undirected graph, under a model without an example. After the upgrade, `remove_edges(1, 0)` of the saved pair (0, 1) removed nothing. So it was after restoring a backup that 0.4.0 made under such a model.

**Cause.** [The earlier fix](rolled_out_undirected_model_keeps_removed_edges.md) asked only a model that had been rolled out. 0.4.0 wrote `edges: undirected` both for a saved graph and for any model that sends messages both ways.

**Fix.** If the cluster's record says that kinds were left out, `save_graph` must have written it. [A first rule was wrong](upgrade_misjudges_undirected_graphs.md). The upgrade then lets removals find either order.

**What is left.** A backup of 0.4.0, or a graph that was saved with an `edge_type`, has the same record for a list of edges whose removals must keep their order. Guessing would remove edges there that should stay.
Rolling out a model that was exported with the undirected example mends it for good.

**Test.** `test_removals_are_those_of_the_saved_graph_that_format_10_loaded` in `tests/log/test_upgrading.py`, which has the expected failure too.
