# A graph that loaders loaded lost its conventions

**How it showed.** A directed graph from `save_graph` was loaded with `up --loaders 1`, and no model. A rollout of the model that was exported with that very graph was
refused, since "the graph has them as undirected". After `up --graph` it was taken.

**Found by.** A tester of the operator's tools.

**Cause.** Loaders compared their files' [conventions](up_takes_a_graph_saved_for_another_model.md) with the model's, but told nobody of them. Where the
cluster's record is silent, the model that serves has the say, even the stand-in.

**Fix.** Loaders report them, and they are in the cluster's description before the load counts.

**Test.** `test_the_cluster_records_the_conventions_that_only_its_loaders_see` in `tests/cluster/loading/test_loading.py`.

**Cost.** A bulletin has one more field, and a loader reads the footers of its own files once more.
