# An undirected graph from 0.4.0 still missed reversed removals (partly open)

**Found by.** The tester of the operator's tools.

**How it showed.** 0.4.0 had loaded a saved undirected graph, under a model without an example. After the upgrade, `remove_edges(1, 0)` of the saved pair (0, 1) removed nothing. So it was after restoring a backup that 0.4.0 made under such a model.

**Cause.** [The earlier fix](rolled_out_undirected_model_keeps_removed_edges.md) asked only a model that had been rolled out. 0.4.0 wrote `edges: undirected` both for a saved graph and for any model that sends messages both ways.

**Fix.** If the cluster's record says that kinds were left out, `save_graph` must have written it. [A first rule was wrong](upgrade_misjudges_undirected_graphs.md). The upgrade then lets removals find either order.

A backup of 0.4.0 was thought to lack that proof, but its files carry the cluster's record. So a restore now asks the same question, and so does the upgrade of a cluster that was restored.
The upgrade leaves alone a cluster that a rollout has made undirected, whose replicas must replay the log as they first applied it.
On real processes, 0.4.0 backed up a saved graph, and the same pairs from plain files. Reversed removals found the first one's edges and not the second's, after a restore by either release.

**What is left.** A graph that was saved with an `edge_type` has no word on kinds. Its record is that of saved vertices with edges from the user's own files, under the same model, and their stored edges can be equal too.
The second's removals must keep their order, so any rule is wrong for one of them. The saved folder could tell, but need not exist or be unchanged.
Rolling out a model that was exported with the undirected example mends it for good.

**Tests.** In `tests/log/test_upgrading.py`: `test_removals_are_those_of_the_saved_graph_that_format_10_loaded`, which has the expected failure too, and the two that follow it.
