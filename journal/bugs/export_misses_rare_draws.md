# Export served a model that is only seldom random in eval mode

**How it showed.** `h * (torch.rand(len(x), 1) > 1e-6)` was exported as `h`. The model zeroes about one row in a million, and the file never does.

**Found by.** A tester of export.

**Cause.** What a model draws is a constant to the tracer. Chance showed only if it made two rows or two trials differ.

**Fix.** On each way through its branches, the model is run with every draw as low as it can be. If it drew any, it is run with all high, and with each the opposite of the others.
It must give the same embeddings. That covers torch's common distributions, Python's `random`, and NumPy's common draws. The very ends are left out,
so that `rand > p` is still served where `p` is 0 in eval mode, though float32 draws a 0 once in 2^24 times.
Then its draws are made each number that its code has at hand, up to 32: literals, variables and attributes, and for floats what lies between each two. That shows `randint(10**9) != 7`, or a narrow band.
A NumPy generator that the model or its module keeps is covered too. Each trial is a draw that could happen, so this refuses no model that does the same for all.

The first form of the fix refused two sound kinds of model. One draws from a seed that it sets in each call, as for a fixed projection. Such a draw is now left alone, if its generator's state
and its shape are the same in another call, on a graph of another size, after the shared generators of torch, Python and NumPy have moved on by many draws. They are then put back. The other is a decoder over `dropout_edge` or a random mask, which an extreme draw, or a caught error, leaves with no pairs.

**Test.** `tests/pyg/test_chance.py`.

**Cost.** One more call of every model for each way through its branches. A model that draws takes up to two for each draw, and one for each of those numbers.

**What that left open.** A model can mind only a rare draw in the middle of its range that its code does not name, as `randint(10**9) ** 2 != 12346**2` does. Or it can draw in a way that is not changed: from a NumPy
`RandomState` of its own, by `randperm` or a rarer distribution, or from the clock. No trial can close that. Refusing whatever is computed from one of torch's draws was tried, and not kept: it also refuses
noise that is scaled by 0 in eval mode, masks with a `p` of 0, and fixed projections, which are served rightly. `test_so_is_one_that_minds_only_a_draw_that_its_code_does_not_name` was expected to fail.

**Closed.** Since then, [the gate](../one-path-in-eval-mode.md) refuses every draw in eval mode, and the sampling above is deleted. The models that it spared are now refused too, and need `if self.training` or `method=`. The tests are in `tests/pyg/test_chance.py` and `test_gate.py`, and none is expected to fail.
