# After an unfinished `up`, `--s3` alone dropped the `--s3-option`

**How it showed.** A first `up` with `--s3` and `--s3-option endpoint=...` was interrupted. The next had only `--s3`, and failed because it
tried to save its snapshots at the default endpoint. With neither option, it worked.

**Found by.** A tester of the operator's tools.

**Cause.** The bucket and its options are one value, so the new one replaced both.

**Fix.** The earlier `--s3-option`s are kept unless some are given, like any other option. To have none again, delete the folder, which has accepted no write.

**Test.** `test_an_unfinished_up_keeps_its_s3_options_until_it_is_given_others` in `tests/cluster/test_earlier_releases.py`.

**Cost.** None.
