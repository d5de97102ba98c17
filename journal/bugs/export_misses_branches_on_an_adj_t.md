# Export missed branches on an adj_t, on the environment, and on some changes of weights

**How it showed.** A model that halves its result if `adj_t.size(0) > 5000` was served as if it never did. So was one that reads `os.environ.get`, and one that moves its weights by `torch._foreach_lerp_` at each call.

**Cause.** Sizes were followed only in the call with an `edge_index`, whose first length is 2. `get` is a method of every `Mapping`. A change of a tensor was known by torch's count, which some functions do not raise.

**Fix.** [The gate sees all three](../one-path-in-eval-mode.md#a-second-authors-trial).

**Test.** `tests/pyg/test_gate.py`.

**Cost.** Each tensor that the model's code reads is hashed twice in each watched call.
