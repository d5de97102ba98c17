# A crowd of admins uses up the proxy's descriptors (open)

It came with [the forwarder](strangers_exhaust_the_log_servers.md), and is the lesser bug, since it takes the admin token.

**Found by.** The second tester of the forwarder.

**How it shows.** With a hard limit of 512 descriptors, 367 of 400 admins were served, and a new writer got `Unavailable`. Connected writers went on. 0.7.0 served all 400. It was not shown at a larger limit.

**Cause.** The forwarder takes a quarter as many admins as it has descriptors. The proxy passes the others on, at two descriptors each, and with no bound.

**Fix.** None yet, and none was tried.

**Test.** `test_nearly_as_many_admins_get_in_as_a_process_has_descriptors`, in `tests/log/nats/test_forwarder.py`, is expected to fail. In its one run it failed with TLS, and passed without; we have not looked why.
