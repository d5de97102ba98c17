# A path that a tensor's answer chose was frozen at export

**No fix** for a model that sets out to hide a path. That none does is [an assumption](../../docs/guarantees.md#what-is-assumed). The cases below are refused.

**How it showed.** Models that branched on `x[::1024].is_contiguous()`, or on whether `edge_index` is contiguous, were accepted, and served another function on a larger graph.
The same was known of `type()` as text, `is_mps`, addresses, `torch.empty`, `setattr` on a Python module, and a dict's number of keys.

**Found by.** The author of the gate, who listed them. The tester of the models showed three on a grown graph.

**Cause.** Every function whose name began with `is_` was taken for harmless. The others were gaps in what the gate follows.

**Fix.**
- The harmless questions are listed. Any other `is_` question is traced with each combination of answers, which must all give one program.
- `type()` is answered for a GPU too, and `type(len(x))` is `int`.
- `data_ptr` and its like, and a tensor's `__hash__` and `_base`, are refused.
- An empty tensor is filled with a marker, and may not be read while any is left (`pyg/tracing/unwritten.py`).
- A global variable is state like an attribute, and a dict that is read may not be longer after one call than after the last.

**Test.** `tests/pyg/test_open_questions.py`.

**Cost.** A model with n such questions is traced 2^n times, so one with more than 8 is refused. It can call `contiguous()` without asking.

**Options.** Refusing the questions would have refused `if not x.is_contiguous(): x = x.contiguous()`, which is sound. Answering them all one way and then all the other misses `a and not b`.
It is still no sandbox: code can find an address in `repr(object())`, or a layout by `y.contiguous() is y`.

**Why the rest has no fix.** `export` learns what a model does from finitely many calls. Take a sound model, and another that also asks a question by a route that no tracer sees, such as a C extension or the identity of two objects.
Let its answer be the same in each of those calls, and differ later. Both models then give `export` the same operations on the same tensors, and the first must be accepted.
Reading the code does not help, since whether a program ever takes a branch is undecidable. Each single route can be closed, but all of them only by no longer running users' Python.
