# Signed datagrams could be replayed

**How it showed.** By reading: someone on the path could record presences, or workers' questions
with their progress, and play them again at any time.

**Found by.** The review of `4293658`.

**Cause.** The signature covered only the body.

**Fix.** A datagram also carries a serial number, and a ticket that its receiver has given out in
the last minute. Each is taken once, by that run of that receiver.

**Test.** `tests/protocol/test_datagrams.py` plays a recording to every node, at once and later, with
and without restarts.

**Cost.** 41 bytes in each datagram, and one more round trip at first contact. A node that hears
nothing is no longer heard after a minute.
