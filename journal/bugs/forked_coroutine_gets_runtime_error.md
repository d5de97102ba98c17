# A child that a coroutine had forked got a `RuntimeError`

**Found by.** The tester of the record.

**How it showed.** Its first call raised "no running event loop", where the manual promises `InvalidInput`.

**Cause.** asyncio forgets the running loop in a child, and the client asked for it before it compared the process.

**Fix.** In a child, no running loop counts as the inherited one.

**Test.** `test_forking[asyncio]` in `tests/client/test_clients.py`.
