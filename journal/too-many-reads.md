# Too many reads

## The problem, and how we knew

A review ran `bench steady` with a worker of two cores at 3M ids a second, and no read was answered. Nothing ever refused a read.
Each waited in the client, and then in a socket, and the worker folded it even if its caller had long gone.
Once the queue was as long as the timeout, all of that work was for nobody.

`benchmarks/read_overload.py` adds surges of reads to `steady`, with 8 shares and a timeout of 3 s. At `ea0779a`, with the
worker of two cores, the log and any relay on three cores, and surges of 8 s:

| route | asked, ids/s | answered | timed out | answer p50, s | normal after, s |
|---|---|---|---|---|---|
| direct | 1.5M | 1.50M | 0 | 0.005 | 0.0 |
| | 3M | 2.04M | 0.39M | 1.6 | 3.0 |
| | 6M | 1.19M | 4.8M | 1.3 | 3.8 |
| one relay | 1.5M | 1.49M | 0 | 0.03 | 0.0 |
| | 2M | 0.87M | 0.96M | 1.6 | 3.5 |
| | 6M | 1.18M | 4.8M | 1.6 | 5.9 |

Those rates are means over a surge, whose first seconds were answered. With surges of 20 s, when the machine was busier, 0.53M of 1.5M
were answered, and 0.39M of 4M.

It collapsed in the worker, and in two ways at once. Besides working for nobody, the worker got slower. Its threads' CPU, in cores:

| asked, ids/s | read threads | event loop, and its helper for folding | each of four clients |
|---|---|---|---|
| 1M | 0.7 | 0.1 | 0.3 |
| 5M | 0.0 | 1.0 | 0.5 to 0.8 |

A backlog moved every connection to the event loop, and kept it there. [One read path](one-read-path.md) removes that. It may also be why a
worker with 32 shares once fell behind with a third of its cores idle, but we have not run that again.

## Who refuses

| option | |
|---|---|
| a worker refuses what has queued too long | A read needs all its partitions. If each of 16 workers refuses half of its parts, almost no read is whole. The client also pays in full for every read that it sends. |
| last in, first out at the worker | The same, and answers would have to carry tickets. |
| a fixed limit on a client's reads in flight | The right limit depends on the model's width, the cores and the number of clients. |
| the client refuses when answers are late | It cannot tell an overload from a paused worker or a slow link, for which reads should wait. |
| **the server says that reads queue, and the client refuses whole reads** | Chosen. The others were rejected on paper. |

A worker flags its answers once a connection has had to queue for every turn for 0.1 s, behind its own reads or others'. One stall
counts for at most half of that. A relay flags them while a worker of its does, or while its own loop keeps running late
[for want of time, and not just of a core](cheaper-clients.md#a-relay-that-waits-for-a-core).

While the flag is up, the client divides its ids in flight by the rate at which they have lately been answered. That is how long a
new read would wait, by Little's law. Over 0.25 s, it refuses. So each client keeps a queue at the server, which never idles, and
nothing needs tuning to the server's speed. With two replicas it asks the one with the shorter wait, and sends no second copy.

## Callers that have given up

A deadline must mean something to a machine with another clock.

| option | |
|---|---|
| send the time that is left | The server does not know how long the request sat in sockets, which is the very wait that matters. |
| the server estimates each client's clock from the quickest request | After a client's clock jumps, as when its machine is suspended, all its reads look old until that estimate is forgotten. |
| **each answer carries the server's clock, and deadlines are by that clock** | Chosen. The server keeps nothing. |

The deadline errs early by the time that an answer takes to come back, which is just what one wants. If it is ever wrong, the
word that the read has expired brings the right time, and the client asks again.

## Keeping windows fresh

[One budget](one-cpu-budget.md) has since replaced the rules of this section.

Read threads have a higher priority than the dataflow, so enough reads leave it a tenth of the cores. A fixed cap would waste
cores on a quiet graph. So the reads' share falls as the lag grows: from all of each core at 0.5 s, to a third at 1 s, and a fifth
at 1.4 s. It is whole again once the dataflow has wanted no CPU for 2 s, as when a peer is down, since holding reads back would then help nobody.

At first the share covered all of a thread's time. But a worker of one core in a large cluster spends a sixth of it on messages, and more
on a slow machine, at a lag of about a second. So that rule could have held back the reads of a load that holds. Now 80,000 ids a second
for each core, twice a share's reads, are answered whatever they cost.

We also first judged the dataflow idle by its CPU time in the last 0.1 s. But one that reads have starved looks idle too, and so does one
that waits for a peer on the same cores. Its waits for a core now count, and it stays active for 2 s. That is "the later rule" below.

## What it gave

Single runs of `benchmarks/read_overload.py`, with surges of 12 or 15 s, on a shared machine. The servers, the log included, had three
cores, or four where it says so. The first row of each is about the most that it answered with next to no refusals. Timeouts rounded to 0k ids/s
in every surge, and a refusal took under 0.4 ms at p99. Answers took 0.06 to 0.4 s at the median during an overload.

| cluster | asked, ids/s | answered, fresh | answered, stale | worst lag, s | normal after, s |
|---|---|---|---|---|---|
| a worker of two cores, TLS | 1.5M | 1.48M | 0 | 1.5 | 0.0 |
| | 4M | 2.29M | 0 | 1.5 | 0.2 |
| | 10M | 1.94M | 0 | 1.4 | 0.3 |
| the same, another run | 1.5M | 1.43M | 0 | 1.5 | 0.0 |
| | 4M | 2.18M | 0 | 1.9 | 0.3 |
| | 10M | 2.11M | 0 | 1.5 | 0.2 |
| through a relay, TLS, four cores | 1.4M | 1.38M | 0 | 0.5 | 0.2 |
| | 3M | 2.03M | 0 | 0.7 | 0.2 |
| | 7M | 1.43M | 0 | 0.9 | 0.4 |
| through a relay, TLS; even its first rate was too much | 1M | 0.78M | 0 | 1.3 | 0.2 |
| | 3M | 0.68M | 0 | 1.2 | 0.3 |
| | 7.5M | 0.95M | 0 | 1.7 | 0.5 |
| a worker of two cores, 50,000 updates/s | 1.5M | 1.48M | 0 | 1.9 | 0.1 |
| | 3M | 1.37M | **13k** | **2.2** | 0.6 |
| | 7M | 1.87M | **5k** | **2.1** | 0.3 |
| the same, the later rule | 1.5M | 1.46M | 0 | 1.5 | 0.1 |
| | 3M | 1.56M | 0 | 1.7 | 0.1 |
| three workers of one core, 6 shares | 1.5M | 1.50M | 0 | 1.1 | 0.0 |
| | 3M | 2.63M | **37k** | **2.1** | 0.2 |
| | 7.5M | 3.05M | **85k** | **2.5** | 0.1 |
| the same, the later rule | 1.5M | 1.49M | 0 | 0.9 | 0.0 |
| | 2M | 1.71M | **11k** | **2.05** | 0.3 |
| | 4M | 2.25M | 0 | 1.8 | 0.2 |
| | 10M | 2.80M | 0 | 1.8 | 0.2 |

An overloaded worker can answer more than one that keeps up: its turns are full, and its longer windows let it remember more rows.
The review's own command, `bench steady --cores 2 --read-rate 3M`, answered 99.9% of its reads, none stale, and every answer checked was right.

## What it does not do

- **Rows can still go stale** where the updates and the log leave few of the cores over. The share is of the worker's cores, and takes no
  account of others that use them. At 150,000 updates/s on those three cores, the lag reached 2.4 s without a surge, and 3.3 s with one.
- **The later rule has only the runs above.** During its others, other programs filled the same cores. The load went out up to 50 s late,
  a relay answered as little as 0.05M ids/s, and some rows were stale. Such runs say little about the servers.
- A client whose own process is short of CPU is not helped, since no server is then busy.
- None of this has been measured across machines, or with two replicas.
