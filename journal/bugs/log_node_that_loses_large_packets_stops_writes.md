# A log node that lost large packets stopped all writes

**How it showed.** With packets over 1,500 bytes lost at the order stream's leader, writes stopped
for 11 to 24 s.

**Found by.** The review of `4293658`.

**Cause.** Its datagrams were small, and got through. Its TCP connections were stuck behind their
first large segment.

**Fix.** That of [a cut of TCP](cut_of_tcp_alone_is_not_noticed.md). The beacons are larger than
a jumbo frame, so a route that cannot carry data carries none of them.

**Test.** `tests/log/nats/test_routes.py`.
