# A reader made log nodes discard their disks

**How it showed.** One message with the read token had all three servers killed, and then each node deleted its copy of the log.

**Found by.** The review of `4293658`.

**Cause.** The server uses a client's name [as a format string](../nats-server-flaws.md), so a reader could write whole lines of its output. The log node believed them.

**Fix.** A reader's name and headers end at [the proxy](../../docs/security.md#the-logs-proxies), which logs none of them, and a reader has no login on the server.
The node also [no longer believes such lines](log_nodes_believe_forged_output.md).

**Test.** `test_no_byte_of_an_attack_reaches_a_server` in `tests/node/proxy/test_hostile_guests.py` looks for the attacker's bytes in every program's output.
