# With `latest`, a self loop that the example lists once is one arc

**How it shows.** The contract says that a self loop is two arcs. If an undirected example lists its loops once, as `ToUndirected` does, each is one arc, and takes one of the k places.

**Found by.** The author of the list of promises, who compared the contract with `docs/time.md`.

**Why it stays.** For such an example, two sentences of the contract cannot both hold:

1. `save_graph` and `up` reproduce the model's own output on the example, self loops included. With `keep`, that is on the arcs that count.
2. A self loop is two arcs, and the reference is run on the arcs that count.

Take a model that sums its neighbours, and the edges (0, 1), (1, 0) and (0, 0). Give vertex 0 the feature 1, and vertex 1 the feature 10. With `latest=3` no arc is left out, however loops are counted.
By the first sentence vertex 0 must have 11, which is the model's output. By the second it has three arcs, and must have 12.

**Options.**

| | why not |
|---|---|
| Always two arcs | It serves 12, which the model never computed in training, and a `latest` that leaves nothing out would change embeddings. |
| Two places, but one message | The reference on those two arcs still gives 12. With `latest=2` it also drops a neighbour that a sampler of the latest two would keep. |
| Save the example's loops as one arc, and count written ones twice | Removing a loop and adding it again would change the embedding, so rows would no longer follow from the graph. |
| Refuse the example | It is PyG's usual form, and is served rightly. |

So the first sentence wins. The second holds with no example, and for one that has no loops or lists each twice.

**Test.** `test_a_self_loop_takes_a_place_for_each_time_that_the_example_lists_it` in `tests/pyg/test_keep.py` has both forms.
