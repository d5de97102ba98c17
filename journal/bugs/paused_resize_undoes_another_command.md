# A paused `resize` undid what another command had done meanwhile

**How it showed.** It was found by reading. A `resize` that was overtaken by a `rollout` brought the old model back. One that was
paused a little later stopped the serving nodes, and deleted their folders.

**Found by.** The review of `4293658`.

**Cause.** It acted on a topology that it had read earlier: in choosing its design, in dropping replicas, and in fitting the
nodes.

**Fix.** Its first change is made only if the topology is still the one that it read, and otherwise it chooses again. It drops
only the retiring replicas that it has vacated. The folder records how far the topology that its nodes were fitted to had got, and
an older one changes nothing.

**Test.** `test_a_resize_keeps_the_model_of_a_rollout_that_has_overtaken_it` and
`test_nodes_are_never_fitted_to_an_older_topology` in `tests/cluster/test_overtaking.py`.

**Cost.** `cluster.json` has one more field.
