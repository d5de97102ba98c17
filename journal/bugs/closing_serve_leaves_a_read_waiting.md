# Closing `serve` left a read waiting

**How it showed.** A read with `at_least` waited out its whole timeout after `close`.

**Found by.** The review of `4293658`.

**Cause.** `close` woke nobody.

**Fix.** It wakes all who wait, and they look whether the client is still open.

**Test.** `test_closing_ends_a_read_that_waits` in `tests/pyg/test_serving.py`.
