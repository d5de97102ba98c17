# On someone else's NATS servers, readers and writers still joined the old log

**How it showed.** One of three addresses led to a restored log, and two to [the old one, which could not be told](unreached_old_log_node_captures_clients.md).
Of 25 newcomers with the write token, 12 joined the old log, and could write to it until they heard of a new proxy. With the admin token none did.

**Found by.** A tester of that fix.

**Cause.** Such a server only tells a guest where the proxies are, every 0.5 s. Its address counted as tried before it had, so the first proxy decided.

**Fix.** The address counts once it has given a referral, and that proxy has been tried.

**Test.** `test_a_guest_waits_for_a_referral_from_each_address_before_it_chooses` in `tests/log/nats/test_foreign_servers.py`.

**Cost.** On such servers, connecting takes up to 0.75 s longer while one of them is cut off from every proxy, and 0.25 s while one of them or a proxy hangs.
