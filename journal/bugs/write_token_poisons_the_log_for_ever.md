# The write token could poison the log for ever

**How it showed.** After one append with a hidden `Nats-TTL`, all three servers failed on that entry at every start.

**Found by.** The review of `4293658`.

**Cause.** Writers appended straight to the streams, with headers that [the server checks badly](../nats-server-flaws.md).

**Fix.** A writer's append goes to [a proxy](../../docs/security.md#the-logs-proxies), which sends on only the body, and only if every batch in it is valid.

**Test.** `test_no_byte_of_an_attack_reaches_a_server` in `tests/node/proxy/test_hostile_guests.py`. `test_failover.py` beside it loses the proxy's node.

**Cost.** Every byte that the write token sends passes through a Python process, and each batch is decoded once more.
