# Strangers on a port

**The problem.** With 1,100 idle connections and no token, anyone could use up the gateway's descriptors, and stop
the HTTP API for good. Reading the other servers showed that each had its own rule, with its own hole:

| port | before |
|---|---|
| gateway | no bound, and no deadline before the first request |
| reads, relays | 256 strangers, but with no deadline, and not counting TLS handshakes |
| exchange, stores | stopped accepting at 128 strangers, so peers queued behind them |
| loaders | 16 idle connections took every thread |

**The choice.** One `Listener` for all of them. It counts a connection from `accept`, bounds those with and without a token apart,
and makes room by dropping the oldest stranger of the address that has the most. Uvicorn's `limit_concurrency` was no use: it answers
503 to everybody once strangers have filled it. A deadline alone only sets the rate at which an attacker must reconnect.

**A wrong guess.** The first version gave each connection a thread or a transport as it was accepted. It passed every test of
idle connections, and under a flood it was worse than what it replaced. It accepted more slowly than the flood arrived,
so the kernel's queue of 4,096 became the place where callers were crowded out.

One process connected from another address as fast as it could, and held its last 3,000 connections. Meanwhile a caller with a
token made a new connection for each request, for 10 s, with a timeout of 3 s. These are single runs, on cores so
oversubscribed (load averages of 40 to 80 on 16 cores, where noted) that only large differences mean anything. The old gateway had 20,000 descriptors, so it did not run out.

| requests answered, and their median | store, silent flood | store, one byte each | gateway, silent | gateway, one byte each |
|---|---|---|---|---|
| before | 6; 1,947 ms | | 134; 5 ms | |
| a thread or transport at `accept` | none | | 40; 126 ms | |
| only once the caller has spoken | 83; 37 ms | none | 99; 46 ms | 13; 590 ms |
| and in a flood, 4 a turn, quiet addresses first | 82; 40 ms | 5 of 6; 1,512 ms | 83; 32 ms | 93; 28 ms |
| 1 a turn | | none | | 41; 214 ms |
| **4 a turn, and for threads always 1** | | 54; 140 ms | | 32; 259 ms |

The gateway's code is the same in the last row and two rows above it, which shows the noise. The store had failed because it started
threads so slowly that its table never filled, so it never took the flood for one.

**What remains.** A flood still costs CPU. A caller that shares the flood's address, as behind a proxy, cannot be told from it until
it has shown its token, and may be dropped first. Connections that have shown one are never dropped.
