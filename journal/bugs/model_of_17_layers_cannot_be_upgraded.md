# A model of 17 layers could not be upgraded

**How it showed.** `ea0779a` served it, and later releases refused it, so after the upgrade no worker would have started.

**Found by.** The review of `4293658`.

**Cause.** Lowering programs brought a limit of 16 rounds of messages. Nothing in a worker needs one. It only bounds the time that
lowering takes.

**Fix.** The limit is 256. On one core, lowering a plain GraphSAGE took 0.04 s with 17 layers, and 5 s with 256.

**Test.** `test_a_model_as_deep_as_earlier_releases_served_is_exact` in `tests/dataflow/test_models.py`.
