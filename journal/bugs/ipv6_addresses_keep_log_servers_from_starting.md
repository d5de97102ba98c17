# IPv6 addresses keep log servers from starting (open)

**Found by.** The tester of the forwarder, once. The code is older than that.

**How it shows.** `--log` takes IPv6 literals, and the log server then restarts without end, saying that its address "is not a URL".

**Cause.** A host and a port are joined without brackets.

**Fix.** None was tried. Other sockets may assume IPv4 too.

**Test.** `tests/log/nats/test_addresses.py` has the expected failure, for the routes between servers.
