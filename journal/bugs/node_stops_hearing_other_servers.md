# After a log node was paused, a node could stop hearing the other servers for good

**How it showed.** After the 21st fault of a soak, a pause of a log node, `status` was not healthy within two minutes, and the soak made no more faults.
With pauses alone, three of four small clusters, and a loaded one, soon waited for ever for "the network of log-1 to stop losing packets".
Writes and reads went on, with that node counted as unfit.

**Found by.** The soak.

**Cause.** [Flaw 5](../nats-server-flaws.md) of nats-server. A client that leaves a paused server unsubscribes, and hangs up. The server wakes to both
at once, and counts that subscriber out twice. It then tells the others that nobody wants the subject, though somebody does. Here that was the log
node's own process, which heard no more of its peers' reports. It could as well have been a sequencer or a worker.

**Fix.** Each subscription of a node is alone in a queue group of its own, which the server counts apart from all others.
Watchers of the registry are too many for that, and they also poll.

**Test.** `tests/log/nats/test_subscriptions.py`. The soak now also says what `status` was waiting for.

**Cost.** A message between servers carries 13 more bytes for each node there that wants it. The receiving server's work grows with their square:
about 1 ms more for 333 subscribers, and 4 ms for 1,000. With 5,200 on one server, though not 4,900, the message ends the route.
