# A reader that never read its answers filled a gateway's memory, or a relay's

**How it showed.** With the read token, 300 connections each asked a gateway for 100,000 ids, in a body of 100 KB, and read nothing. It grew by
2.4 GB, and kept that for as long as they stayed. A hundred such connections added 1.9 GB to a relay. Each takes 4,096.

**Found by.** A tester of the tokens.

**Cause.** Requests were bounded in all, but an answer stopped counting once it was handed to its transport.

**Fix.** Twice a second the listener asks the kernel which clients have a full socket, and took less than 64 KiB since it last asked. A gateway
keeps 32 of those and a relay 8, and hangs up on the ones that have been full longest. A client that takes more is never dropped, and neither are a few that are paused.
With TLS, a gateway then stayed at 1.5 GB from the 300th such connection to the 1,000th, and a relay at 1.3 GB.

**Test.** `tests/node/test_stalled_clients.py`, with TLS and without.

**Cost.** One `poll` over the clients, twice a second. Of many callers that stop reading at once, some must ask again. So must some of many very slow ones:
of 60 that each took an answer of 100,000 rows at 100 KB/s, 8 were cut off. None of 30 was, nor any of 150 at 250 KB/s.
