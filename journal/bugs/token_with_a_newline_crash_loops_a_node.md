# A token with the newline of its file crash-looped a node

**How it showed.** `node` said again and again that the log refused the token, when `GRAPHTIDE_TOKEN` held all of `tokens/admin`.

**Found by.** The review of `4293658`.

**Cause.** The client stripped white space from a token, and the commands did not.

**Fix.** The shared `--token` option strips it, from a flag, the environment or a file.

**Test.** `test_a_token_may_keep_the_newline_of_its_file` in `tests/cli/test_options.py`.
