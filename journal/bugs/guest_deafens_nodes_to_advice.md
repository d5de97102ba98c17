# A reader could make the nodes on one log server deaf to advice

**How it showed.** Readers subscribed to `log.advice`, unsubscribed and hung up, while their server was paused for 0.3 s. In the third round, a subscriber
on that server stopped hearing advice from the others. Without the pause, 1,200 such readers did no harm. A node that hears none is slower to leave a bad server.

**Found by.** A tester of [the fix for nodes' subscriptions](node_stops_hearing_other_servers.md).

**Cause.** [Flaw 5](../nats-server-flaws.md) of nats-server. Nodes never end their subscription to advice, but the proxy passed on a guest's `UNSUB`.

**Fix.** The proxy subscribes once on each guest's link, for as long as that lasts, and itself keeps track of whether the guest wants advice.

**Test.** `test_a_guest_can_neither_add_nor_end_a_subscription_to_advice` in `tests/node/proxy/test_hostile_guests.py`.

**Cost.** None. The registry's announcements can still be miscounted so, but their watchers also poll.
