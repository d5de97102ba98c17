# One header from a writer killed the log

**How it showed.** An append with `Nats-Expected-Last-Msg-Id` stopped its shard on all three nodes, and again after every restart.

**Found by.** The review of `4293658`.

**Cause.** The server checks that header [only after it has committed the entry](../nats-server-flaws.md), and writers could send any header.

**Fix.** No header of a writer's reaches a server: [the proxy](../../docs/security.md#the-logs-proxies) drops them all, unread.

**Test.** `test_no_byte_of_an_attack_reaches_a_server` in `tests/node/proxy/test_hostile_guests.py` sends every header that the server's source names.
