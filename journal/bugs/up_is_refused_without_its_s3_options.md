# `up` could not be repeated without its `--s3-option`

**How it showed.** A cluster was made with `--s3` and `--s3-option`. A later `up` with only the first was refused for "a different 'bucket' option",
though options may be left out.

**Found by.** A tester of the operator's tools.

**Cause.** [As in `init`](init_is_refused_without_its_s3_options.md), the bucket and its options were compared as one value.

**Fix.** The options may be left out.

**Test.** `test_up_may_be_repeated_without_its_s3_options` in `tests/cluster/test_earlier_releases.py`.

**Cost.** None.
