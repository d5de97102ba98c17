# Export served a model whose numbering of the vertices overflowed

**How it showed.** `h[torch.arange(len(x)).to(torch.int8).long()]` was taken for `h`. Beyond 128 vertices the model computes something else.

**Found by.** A tester of export.

**Cause.** A numbering stayed one through any cast.

**Fix.** Only through casts to integers of 32 or 64 bits, in torch and in NumPy. A model that merely returns such rows is taken to pick some,
as one that returns `h[batch]` is, and `h` is served.

**Test.** Four cases of `test_a_decision_that_no_trial_crosses_is_refused`.

**Cost.** A numbering that passes through floats is refused, though float32 is right up to 16 million vertices.
