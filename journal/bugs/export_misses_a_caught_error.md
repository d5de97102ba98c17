# Export missed that a model catches an error at some sizes only

**How it showed.** Two models were exported whose file is wrong at other sizes. One tries `h.view(5000, 8)`, and doubles its rows if that works. The other tries a
lookup of `arange(len(x))` in a table of 5,000 rows, drops the result, and doubles its rows unless that raised. Both were written for the purpose.
A harmless model was refused: it catches the `IndexError` of `h[:, :, 0]`, which every graph raises.

**Found by.** A tester of [the fix for hidden sizes](export_misses_hidden_lengths.md).

**Cause.** That fix noticed a function that fails in a trial and works on a far larger graph, and any `IndexError`. It did not notice one that works at just one size, or that fails only later.

**Fix.** Catching an error is taken for a branch, wherever the model's own code is in a `try` or a `with`.

- A call that fails in a trial is refused, unless it fails by its widths, axes or dtypes. It must fail on shapes alone at every length that its own numbers suggest.
- A call that works, is not served, and might fail for another graph is made to fail. The model must then raise, or give the same embeddings.
- The model is run without edges too.

**Test.** In `tests/pyg/test_decisions.py`: `test_a_model_that_catches_what_only_another_size_raises_or_does_not_is_refused`, and the three tests after it.

**Cost.** Three more calls of the model for each such place. Not every call that never fails is known: a model is now refused if it pools rows on the side, say,
in a `try` whose handler gives other embeddings. Only what torch, PyG and arithmetic raise is tried, and not a lack of memory.

**Since then,** [the gate](../one-path-in-eval-mode.md) has replaced the trials of other paths and most stand-ins. It refuses the code that they sampled, and the tests of what they served are gone.
