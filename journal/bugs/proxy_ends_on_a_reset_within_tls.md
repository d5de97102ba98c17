# A log node's proxy ended when a client hung up in the middle of TLS (fixed)

**How it showed.** Twice, as hundreds of clients connected at once, a proxy exited with "Fatal error on SSL protocol". It was back within seconds.

**Found by.** [The rehearsal for whole copies](../runs/whole-copies.md).

**Cause.** uvloop tried to answer a TLS record on a socket that it had closed, and reported that as a failed callback. Our processes end on any of those.

**Fix.** An error that was raised wholly within uvloop's TLS code ends only its connection. Those of our own callbacks still end the process.

**Test.** `tests/node/test_startup.py`, with a made-up traceback. We did not reproduce the race itself.
