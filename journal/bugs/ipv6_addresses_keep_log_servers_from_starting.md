# IPv6 addresses kept log servers from starting (fixed)

**Found by.** The tester of the forwarder, once. The code is older than that.

**How it showed.** `--log` took IPv6 literals, and the log server then restarted without end, saying that its address "is not a URL".

**Cause.** A host and a port were joined without brackets, in the routes, the URLs of the log and the gateway, and messages. `--metrics` and `--ray` could not split such an address.
The exchange, its probes, the loaders and the check for free ports always used IPv4 sockets, as did a listener whose name has only IPv6 addresses.

**Fix.** `host_and_port` and `parse_address` join and split. `family_of` and `open_socket` choose a socket's family.

**Test.** `tests/log/nats/test_addresses.py` and `tests/protocol/test_addresses.py`. The encrypted log of `tests/log/nats/test_forwarder.py` runs on `::1`.
A whole cluster on `::1` also loaded a graph, answered as the oracle does and made a backup. Ray, separate loaders and names have not been tried on IPv6.

**Cost.** None.
