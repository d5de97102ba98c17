# Export misses some code that no trial reaches

**Fixed.**

**How it showed.** Models that compute something else on a graph of over 1,000 vertices were exported: a branch on `EdgeIndex(e).get_num_rows()`, a branch on a size behind a test of precision,
code for an `adj_t` that alone clamps a degree, and `h[:1000] + h[-1000:]`.

**Cause.** Trials are small, and run in float64. Sizes were followed only in plain tensors, and only `dtype` was answered both ways.

**Fix.** [Those are refused](../one-path-in-eval-mode.md#four-kinds-that-the-second-author-left).

**What that left.**

- A model may learn its precision from rounding, as `torch.ones(()) + 1e-10 == 1` does, or from a weight as a NumPy array, and only then compare a size. No watched call really runs in float32.
- Code for an `adj_t` may clamp as the code for an `edge_index` does, but at another scale: `(d / 1000).clamp(min=1)` against `(d / 2000).clamp(min=1)`.
  By reading, it may also differ by a test for equality or a cast to integers, as in `degree == 1000` or `(degree / 1000).long()`.

**Second fix.** A call in the real dtype, and one with an `adj_t`, must [take the path that was translated](../one-path-in-eval-mode.md#one-path-in-every-form).
That also refuses a factor that tests rounding, which was served wrongly on every graph.

**What that left.** A cap that is chosen by rounding alone, with no branch or comparison, and a `message_and_aggregate` that sends other rows than its `message`. A second author's 11 cases were all accepted.

**Third fix.** The call in the real dtype must [yield the same program](../one-path-in-eval-mode.md#one-program-in-every-form), and with an `adj_t` a model may have no `message_and_aggregate` of its own.
Code that is [written to deceive export](../one-path-in-eval-mode.md#what-it-does-not-do) still can.

**Test.** `tests/pyg/test_large_graphs.py`.
