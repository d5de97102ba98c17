# An undirected graph from 0.4.0 still missed reversed removals

**Found by.** The tester of the operator's tools.

**How it showed.** 0.4.0 had loaded a saved undirected graph, under a model without an example. After the upgrade, `remove_edges(1, 0)` of the saved pair (0, 1) removed nothing. So it was after restoring a backup that 0.4.0 made under such a model.

**Cause.** [The earlier fix](rolled_out_undirected_model_keeps_removed_edges.md) asked only a model that had been rolled out. 0.4.0 wrote `edges: undirected` both for a saved graph and for any model that sends messages both ways.

**Fix.** If the cluster's record says that kinds were left out, `save_graph` must have written it. [A first rule was wrong](upgrade_misjudges_undirected_graphs.md). The upgrade then lets removals find either order.

A backup of 0.4.0 was thought to lack that proof, but its files carry the cluster's record. So a restore now asks the same question, and so does the upgrade of a cluster that was restored.
The upgrade leaves alone a cluster that a rollout has made undirected, whose replicas must replay the log as they first applied it.
On real processes, 0.4.0 backed up a saved graph, and the same pairs from plain files. Reversed removals found the first one's edges and not the second's, after a restore by either release.

**What was left.** A graph that was saved with an `edge_type` has no word on kinds. Its record is that of saved vertices with edges from the user's own files, under the same model, and their stored edges can be equal too.
The second's removals must keep their order, so any rule is wrong for one of them.

**The last fix.** An upgrade, a restore or a replay of such a graph needs `--removals either-order` or `--removals as-written`. The answer is recorded, also in backups, and a new cluster records it unasked.
The sequencers wait for the word, which `up` or `init` leaves under a key of its own: an old node that read it in the description would apply it to the whole log.

**Cost.** Saved vertices with the user's own edges have that record in 0.6.0 to 0.9.0 too, so their operators are asked once as well.

**Tests.** In `tests/log/test_upgrading.py`, from `test_removals_are_those_of_the_saved_graph_that_format_10_loaded` on.
