# An S3 encryption key reached the registry

**How it showed.** `--s3-option sse_customer_key_base64=...` was accepted, and options are kept where every reader can see them.

**Found by.** The review of `4293658`.

**Cause.** The filter was a list of two forbidden words.

**Fix.** It is now a list of the options that are known to be public. A URL with a password or a query is refused too. A cluster
that was given such a key still has it in its registry: restore it from a backup with a new key in `AWS_SSE_CUSTOMER_KEY_BASE64`.

**Test.** `test_only_options_that_are_known_to_be_public_are_taken` in `tests/cli/test_parsing.py`.
