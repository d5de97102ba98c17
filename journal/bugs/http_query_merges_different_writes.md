# Two different writes over HTTP were taken for one

**How it showed.** `writer=caf%E9` and `writer=caf%E8` got one position, and so did the sequences `9007199254740992.0`
and `9007199254740993.0`. The second write was acknowledged and dropped.

**Found by.** The review of `4293658`.

**Cause.** Bytes that are not UTF-8 all became U+FFFD, and a number with a point or an exponent went through a float.

**Fix.** A query must be UTF-8, and `sequence` and `at_least` may have only digits. Anything else gets 400.

**Test.** Three cases of `test_bad_input_is_named`, in `tests/gateway/test_api.py`.

**Cost.** `sequence=41.0` used to be accepted.
