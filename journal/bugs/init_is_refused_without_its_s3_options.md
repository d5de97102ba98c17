# `init` could not be repeated without its `--s3-option`

**How it showed.** A fleet's file of settings has `s3`, and the first `init` is also given `--s3-option`. A later `init` with that file alone was
refused for "a different --s3". No release had this bug.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** [The check of a repeated `init`](second_init_makes_workers_skip_batches.md) compared the bucket and its options as one value.

**Fix.** The options may be left out, like any other.

**Test.** `test_init_may_be_repeated_without_its_s3_options_as_it_could_before` in `tests/cluster/test_earlier_releases.py`.

**Cost.** None.
