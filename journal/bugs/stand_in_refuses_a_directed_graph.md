# `up --graph` with no model refused a directed graph

**How it showed.** A directed graph was written by `save_graph`. `up --graph` failed with "the model takes the edges as undirected", though no model
had been given. `4293658` served it.

**Found by.** A tester of the operator's tools.

**Cause.** The stand-in was trained on no graph, so it is [excused from agreeing with one](up_takes_a_graph_saved_for_another_model.md). But the graph's
fingerprint was taken with the stand-in's own conventions, and that reads the files too.

**Fix.** It is taken with those that the cluster records.

**Test.** `test_a_cluster_is_founded_on_a_directed_graph_with_the_untrained_model` in `tests/pyg/test_conventions.py`.

**Cost.** None.
