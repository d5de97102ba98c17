# The read token could overwrite the registry

**How it showed.** One read of the registry, with a crafted header, replaced the cluster's description. Nobody could connect, and `up` and `backup` failed.

**Found by.** The review of `4293658`.

**Cause.** Readers' own messages were imported into the streams' account, where [a flaw of the server](../nats-server-flaws.md) sent a trace to any subject.

**Fix.** Readers and writers have no login on our servers, and nothing is imported. They talk to [a proxy](../../docs/security.md#the-logs-proxies), which drops headers
unread, and writes each query again from its checked fields. Each guest's answers come over a link of its own, so no other can hear or forge them.

**Test.** `tests/node/proxy/test_hostile_guests.py`, and for someone else's servers `tests/log/nats/test_foreign_servers.py`.

**Cost.** One more process and one more port on each log node. A guest's requests take one more hop, and an admin logs in twice at first.
With someone else's servers, guests must reach the sequencers' machines, and only `--tls` encrypts that.
All of this release's fixes together added [35 to 145 ms to the p99 of acknowledgements](../runs/one-machine.md#what-this-releases-fixes-cost), at 480,000 updates a second.
