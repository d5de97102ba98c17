# A connector's metrics refused the admin token (fixed)

**Found by.** A tester, as a lead.

**How it showed.** A connector that ran with the write token answered 401 at its `--metrics` port to the admin token.

**Cause.** A token is checked by deriving it from one's own, and the write token does not yield the admin token.

**Fix.** Both are narrowed to the read token, and those are compared. Every other port that checks tokens has the admin token.

**Test.** `tests/connectors/test_metrics_port.py`.

**Cost.** None.
