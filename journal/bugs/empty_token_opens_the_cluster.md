# An empty token started a cluster with no authentication

**How it showed.** With `token = ""`, nodes started, and anyone was the admin. Any short text was taken too, and so was one that
begins with a dot, whose password is empty.

**Found by.** The review of `4293658`.

**Cause.** Only a missing token was refused.

**Fix.** `node`, and `token` when it derives tokens or accounts, refuse a secret that is short, repetitive, or looks like an
unfilled template. Long random ones of your own still work.

**Test.** `test_nothing_is_guarded_by_a_token_that_could_be_guessed` in `tests/cli/test_options.py`.

**Cost.** A fleet with a weak token must be given a new one when it is upgraded. Its data stays.
