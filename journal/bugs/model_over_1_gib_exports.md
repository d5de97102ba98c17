# A model over 1 GiB exported, and no cluster took it

**How it showed.** It was seen in the code: `up`, `init` and `rollout` refuse such a file, and `export` did not ask.

**Found by.** The developer of [the fix for large models](cluster_cannot_start_with_a_model_over_8_mb.md).

**Cause.** Only those commands knew the limit.

**Fix.** `export` refuses it, and writes nothing. `serve` keeps no file, and has no limit.

**Test.** `test_a_model_that_is_too_large_for_a_cluster_is_not_exported` in `tests/pyg/test_own_output.py`, with a lower limit.

**Cost.** None.
