# A model that rounds on a GPU was exported as if it did not

**How it showed.** `torch.autocast("cuda")`, and autocast that is enabled by `x.is_cuda`, were accepted.

**Found by.** The review of `4293658`.

**Cause.** Without a GPU, torch switches that autocast off. And the copy that is traced is always on the CPU.

**Fix.** While a model is traced, autocast stays as it asks. One that asks for its device is traced again, and told that it is on
a GPU. An autocast decorator has forgotten whether it was enabled, so its source is read.

**Test.** The last five cases of `test_a_decision_that_no_trial_crosses_is_refused` in `tests/pyg/test_decisions.py`. No real GPU
was used.

**Cost.** Without a GPU, an autocast decorator for CUDA is refused unless its source says `False`.
