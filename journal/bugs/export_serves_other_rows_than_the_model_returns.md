# Export served other rows than calling the model returns

**How it showed.** For `return h[:20], head(h[20:])` the head was left out. So was the head in a `GAE`'s own `forward`. A model that took `group` through `**kwargs` was served as if the example had none.

**Cause.** Export took any picked rows for a decoder's, always served a `GAE` by `encode`, and gave `**kwargs` nothing.

**Fix.** [It serves what the call returns](../one-path-in-eval-mode.md#serving-what-the-call-returns), and the embeddings only where that is scores of pairs.

**Test.** `tests/pyg/test_results.py`.

**Cost.** A `GAE` that overrides `encode` and not `forward`, or whose `forward` scores all pairs by `z @ z.t()`, now needs `method="encode"`.
