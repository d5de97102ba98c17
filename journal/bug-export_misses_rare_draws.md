# Export served a model that is only seldom random in eval mode (partly open)

**How it showed.** `h * (torch.rand(len(x), 1) > 1e-6)` was exported as `h`. The model zeroes about one row in a million, and the file never does.

**Found by.** A tester of export.

**Cause.** What a model draws is a constant to the tracer. Chance showed only if it made two rows or two trials differ.

**Fix.** On each way through its branches, the model is run with every draw as low as it can be. If it drew any, it is run with all high, and with each the opposite of the others.
It must give the same embeddings. That covers torch's common distributions, Python's `random`, and NumPy's common draws. The very ends are left out,
so that `rand > p` is still served where `p` is 0 in eval mode, though float32 draws a 0 once in 2^24 times.

**Test.** `tests/pyg/test_chance.py`.

**Cost.** One more call of every model for each way through its branches, and up to two for each draw.

**Still open.** A model can mind only a rare draw in the middle of its range, as `randint(10**9) != 7` does. Or it can draw in a way that is not changed: from a NumPy generator that
was made beforehand, by `randperm` or a rarer distribution, or from the clock. Refusing whatever is computed from a draw would close most of that. It would also refuse noise that is
scaled by 0 in eval mode, masks with a `p` of 0, and logging by chance, which are served rightly. `test_so_is_one_that_minds_only_a_draw_in_the_middle_of_its_range` is expected to fail.
