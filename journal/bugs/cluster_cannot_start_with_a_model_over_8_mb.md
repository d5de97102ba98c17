# A cluster could not be given a model over 8 MiB

**How it showed.** `GraphSAGE(768, 512, 2)` exported, and `up` hung on it until its timeout.

**Found by.** The review of `4293658`.

**Cause.** The file was one record of the registry, which the servers refused, and the write was repeated for ever.

**Fix.** A file over 1 MiB is stored in parts of that size, and then a record that counts them. The parts are collected with it.
`up`, `init` and `rollout` refuse a file over 1 GiB before they read it.

**Test.** `test_the_description_and_a_large_model_come_back` in `tests/log/test_registry.py`,
`test_a_model_in_parts_counts_as_one_and_goes_as_one` in `tests/metadata/test_garbage.py`, and
`test_a_model_that_is_too_large_is_refused_at_once` in `tests/cluster/test_commands.py`.

**Cost.** The registry's format. Models that were stored whole are still read.
