# Export refuses some harmless uses of a size outside torch

**How it showed.** Models that `4293658` served rightly were refused, since Python or NumPy took a size as a plain number, which
cannot be followed. No answer is wrong.

**Found by.** Two testers of the models.

**Served again.** `np.zeros`, `np.ones`, `np.full`, `np.arange`, `range` and `[row] * len(x)`, where a tensor is made of them at once;
`torch.FloatTensor(len(x), 4)` and `x.new(len(x), 4)`; `float`, `math.sqrt`, logarithms and `json.dumps` of a size, on the side;
`x.numel() // len(x)`; `has_self_loops()`; a constant's softmax without `dim`; `view(len(h), -1)` on the pieces of a `split`;
`h[np.arange(len(x))]`; and a loop over `range(0, len(x), 4096)` that takes `h[start : start + 4096]`, with or without `min`.

Since then: arithmetic on `np.ones(len(x))`; `np.int64`, `np.float32`, `np.sqrt` and `np.log` of a size; random draws of NumPy's and Python's by a size, on the side or for a decoder;
`torch.Tensor(len(x), 4)`; the mean of a whole constant, as PyG's `LayerNorm` takes it; and these uses in a helper's module, or under other names.

A third tester found two more, which are served again: a decoder that takes `edge_index[:, start : start + 4096]`, and `tqdm` around pieces or their starts, which is told that they have no length.
So is a decoder that takes its batches from `DataLoader(range(edge_index.size(1)), 4096)`, shuffled or not, which is traced as a `split`.

A decoder that masks its pairs by `np.random.rand(edge_index.size(1)) < 0.5` failed with a `TypeError`, since the stand-in for a draw could not be compared. It is served again, and an encoder that does so is refused.
Other operators, such as `&` of two such masks, now get the usual refusal. So does `np.where` of one, whose array failed as an index of `edge_index` with a `ValueError`. An array that no size has made, as in `h[:, np.arange(8)]`, failed in the same way, and is now served.

**Fix.** In the modules of the model's classes and of the functions that those name, those names have stand-ins. A list, range or array that a size has made is a
`Listing`. Its tensor is made again in torch, where sizes are followed, and any other use of it is refused. A loop over slices is traced as a `split`.

**Still refused.**

| what | instead |
|---|---|
| any other loop over a size, and a `DataLoader` over one with other options than `batch_size` and `shuffle` | `split(4096)` |
| `tqdm(total=len(pieces))` | `tqdm(pieces)` |
| any other work of NumPy's, and a draw from a generator that was made beforehand | torch's functions |
| a repeated list that is reshaped: `torch.tensor([1, 2] * len(x)).view(-1, 2)` | `[[1, 2]] * len(x)` |
| a size in a set, or as a key | `==` |
| a table that is looked up by `torch.arange(len(x)) % 1000` | the ids in the example |

**What was tried.** Text is tested by giving it a far larger number, but a loop or an array would take that long or that much.
Accepting them after trials of a few sizes would let `len(range(0, len(x), 10**6))` through, and that is a wrong answer. A loop's results are plain lists, and a set
compares only keys with the same hash, so neither can be followed.

**Test.** In `tests/pyg/test_decisions.py`: the first cases of `test_what_is_the_same_at_every_size_and_on_every_device_is_served`
and the two tests after it, `test_a_decoder_may_take_the_edges_in_slices_and_show_its_progress`, and `test_a_harmless_use_of_a_size_outside_torch_is_served`. `test_any_other_harmless_use_of_a_size_is_served` was expected to fail.
In `tests/pyg/test_chance.py`: `test_a_mask_of_numpys_may_choose_the_pairs_but_not_the_encoders_edges` and the test after it.

**Cost.** None.

**Closed.** Since then, this is now the rule, and no bug: under [the gate](../one-path-in-eval-mode.md) a size may only shape tensors. The stand-ins above, and their tests, are deleted, since following sizes through Python never converged.
