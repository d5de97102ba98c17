# Export froze what Python had decided on a small graph

**How it showed.** Twelve models exported, and were wrong once the graph grew, emptied or got a hub.

**Found by.** The review of `4293658`.

**Cause.** Sizes were plain integers, and tensors of integers could leave torch. TorchScript, and changes in inference mode, went
unseen.

**Fix.** A size that grows with the graph is a `Count`, which may shape tensors. Each comparison of one is traced both ways, and
must give the same program or raise. Constants that are made from one are followed. What may leave torch goes by a list of what is
harmless. TorchScript and threads that the model starts may not touch the graph.

**Test.** `tests/pyg/test_decisions.py`, which also has the harmless uses that must still be served.

**Cost.** `add_self_loops` needs `num_nodes`. A size that is given to `range`, `math` or NumPy is refused even where that does no
harm. While a model is traced, `len` and a few of torch's functions are wrapped.

**Since then,** [the gate](../one-path-in-eval-mode.md) has replaced the trials of other paths and most stand-ins. It refuses the code that they sampled, and the tests of what they served are gone.
