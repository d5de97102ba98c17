# `rollout` changed a graph's direction, or its need for kinds

**How it showed.** The same weights, exported from a directed example, were rolled out on an undirected graph, and half of all
messages stopped. After a rollout to an R-GCN, an edge with no kind was taken as kind 0.

**Found by.** The review of `4293658`.

**Cause.** Only a graph with types recorded its directions, and nothing compared self loops, tables or kinds.

**Fix.** `rollout` compares [the conventions](up_takes_a_graph_saved_for_another_model.md) of the new model with the
cluster's, or in an older cluster with those of the model that serves. A table's rows
[came later](rollout_takes_another_trainings_table.md).

**Test.** `test_where_a_cluster_or_a_backup_records_nothing_its_model_has_the_say`, and the three tests before it, in
`tests/pyg/test_conventions.py`.

**Cost.** A cluster that has been taking edges without a kind gets an R-GCN by a backup and a restore, and no longer by `rollout`:
its connected clients would go on leaving kinds out.
