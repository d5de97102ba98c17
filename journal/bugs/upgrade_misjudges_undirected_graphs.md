# The upgrade took a graph without saved edges for undirected

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** 0.6.0 had loaded saved vertices with no edges, under a plain GraphSAGE. After the upgrade, `remove_edges(1, 0)` took the edge (0, 1). No release did that. And an undirected graph that 0.4.0 had resized still missed such removals.

**Cause.** [The earlier fix](upgraded_undirected_graph_keeps_removed_edges.md) took named features as proof that `save_graph` had recorded the direction. It records none if there are no edges.

**Fix.** The proof is now `kinds of edge: left out`, which only `save_graph` writes, and only beside a direction. That holds whichever model or replicas serve.

**Test.** The case "saved without edges", and `test_so_they_are_once_the_first_replicas_have_been_replaced`, in `tests/log/test_upgrading.py`.

**Cost.** A graph that was saved with an `edge_type` has no such record, so its removals keep their order, as under 0.4.0.
