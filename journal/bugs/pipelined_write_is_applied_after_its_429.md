# A pipelined write was applied after its repeat had been refused

**How it showed.** A named write waited behind two reads on one connection. Its repeat got 429, and then the first attempt was applied.

**Found by.** The tester of the clients.

**Cause.** While a request waits for its turn, or a large body for room, the gateway does not watch the socket. What came meanwhile was dated by when it was read.
The same mistake was in new connections, which were dated by their *last* data.

**Fix.** `UnreadBytes` dates what waited by when the watching stopped, until the socket and the TLS layer are empty, or all that was counted in them has been delivered.
A new connection is dated by its handshake.

We first thought of keeping the old date for some turns of the loop. Every body of over 64 KiB stops the watching, so a caller who sent those back to back would have aged until all its requests timed out.

**Test.** `tests/gateway/test_arrivals.py`, with and without TLS.

**Cost.** One `ioctl` for each read of a socket that is new or was paused. We did not time it. A write that came late in a pause may get a 429 or a timeout that it did not need, which is safe.
