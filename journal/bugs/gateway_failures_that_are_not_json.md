# Two failures of a gateway were plain text

**How it showed.** The 400 for garbled HTTP or too many headers, and [the 500 of a gateway that was stopping](clock_moves_after_its_503.md).

**Found by.** The tester of the clients.

**Cause.** Both were Uvicorn's own.

**Fix.** The connection sends its own 400, and the handler answers a request that the server cancels.

**Test.** `test_garbage_is_refused_in_json_like_any_other_failure`, and `tests/e2e/test_unknown_outcomes.py`.

**Cost.** None.
