# What a read costs, and how we cut it

## The problem

At one share a worker, each client process makes about 580 requests a second, most of them for 1 to
8 ids. The ids of a request are scattered over the workers, so each worker gets some 2,400 messages
a second. It answers them on the cores that the dataflow needs.

We expected the 20 to 25 us a message of a saturated uvloop server. That was wrong by a factor of
four. A server that is woken for each message pays for the wake-up and for cold caches every time:
a bare uvloop echo, asked every 0.5 ms, took 63 us a message, two thirds of it in the kernel.
The same goes for everything else that is called once a turn:

| call | in a tight loop | after its cache was flushed |
|---|---|---|
| the read kernel for 8 ids, through Numba's dispatcher | 6 us | 38 us |
| the same, without the dispatcher's typing of its arguments | 0.6 us | 11 us |
| checking that 100 ids are owned, NumPy | | 28 us |
| the same, Numba | | 4 us |

So what counts is the number of messages and turns, and not the work in each.

All figures here are single runs on a shared 32-core machine that was often oversubscribed. The CPU
figures repeated to within about 10%. The tail latencies did not, and are only a rough guide.

## Fewer messages: the client bundles

The client joins concurrent reads, sorts their ids by the scrambled value (which groups them by
owner and finds repeats in one step), and sends one frame to each worker. There is no task for a
read or a worker, and one timer for a bundle. Removing repeats saved 7% of the ids at the base rate
and 9% at 2M ids/s. A vertex that every request wants costs its owner one row a bundle.

A bundle gathers only while reads overlap, so a lone caller does not pay for it. With real servers
over a table of zeros (`benchmarks/read_path.py`, 8 clients, 8 workers, commit `c56a493`):

| least time between bundles | frames/s a worker, at 320k ids/s | worker CPU | at 2M ids/s | worker CPU |
|---|---|---|---|---|
| none | 2,432 | 24% | 5,926 | 34% |
| 1 ms | 2,420 | 20% | 5,763 | 36% |
| 3 ms | 1,948 | 20% | 2,496 | 22% |
| 5 ms | 1,416 | 16% | 1,548 | 19% |

At the base rate this buys little, since a client has only two or three requests in 4 ms. We now
count the time from a bundle's first read, which sends fewer frames for the same longest wait.

## Fewer turns: the server bundles too

A worker hears from all the clients, so it has eight times as much to gather in the same time. On a
real cluster (8 shares, 120,000 updates/s, 4 s runs), the CPU of a worker's loop thread, of which
about 4% is not reads, and the median latency:

| client gathers | server | at 320k ids/s | p50, ms | at 2M ids/s | p50, ms |
|---|---|---|---|---|---|
| no | answers at once | 41% | 1.8 | | |
| 4 ms | answers at once | 34%, 32% | 5.3 | 56% | 7.7 |
| 7 ms | answers at once | 30% | 7.5 | 51% | 10.5 |
| until the clock's next multiple of 5 ms | answers at once | 29% | 5.2 | 50% | 7.8 |
| 4 ms | turns 2 ms apart, by a timer | 26% | 7.7 | 49% | 8.9 |
| 4 ms | turns 2 ms apart, by blocking the loop | 26% | 7.0 | 49% | 8.7 |
| 3 ms | turns 3 ms apart, by blocking the loop | 22% | 7.0 | 48% | 8.7 |

A millisecond spent in the server saves about three times what one in the client does. Blocking the
loop also saves wake-ups, but was no better than a timer, and would hold up the log. Sending on a
common grid helps only clients that share a clock. We chose 3 ms in the client and a 2 ms timer in
the server, which leaves 15 of the 20 ms for everything else. A client that has a worker to itself
is answered at once.

Beside a saturated dataflow that choice was wrong, and the server
[now blocks the loop for 3 ms](finding-a-regression.md#the-other-third-of-the-core), as in the last row.

## Fewer folds: the worker remembers rows

At 2M ids/s a worker's loop was two thirds busy, and half of a profile of it was the kernel that
folds a vertex's neighbours. A published view never changes, so the worker now keeps the rows that
it has folded from it, in a table of 8 MiB (`dataflow/memo.py`). This also covers a hot vertex that
many *different* clients ask for. `bench steady --read-rate 2M`, 14 s, commit `2f74f87`:

| | loop thread | all workers | read p50 | read p99 |
|---|---|---|---|---|
| fold every time | 68% | 6.57 cores | 12.2 ms | 39 ms |
| remember rows | 61% | 6.05 cores | 10.5 ms | 33 ms |

We had hoped to lose most of the kernel's time, and lost much less. The likely reason is that the
most popular listings are hubs, whose rows are ready anyway. What gets folded is the long tail, and
few of those are read twice in one window. The kernel is still half of the loop's time.

**Neither run meets the 20 ms.** To see why, we logged the loop thread's CPU time and its wait for a
core every 4 ms. In stalls of 10 to 20 ms it ran for 4.2 ms, waited 5.8 ms for a core, and spent the
other 2.3 ms asleep or waiting for the interpreter lock. We had suspected the lock; the scheduler
matters more. The clients, too, spent a quarter of their time waiting for a core, on cores that
should have been half idle, so some of this is the shared machine.

## Left on the table

- Numba for the ownership check, and going round the dispatcher: about 25 us a turn each, or 1% of a
  core. The second is also unsafe if an argument's type ever changes.
- Scheduling: a core for each worker, so that two loops never share one, or `SCHED_IDLE` for the
  dataflow thread. We measured neither, and the second could starve it on a small machine.
- A cache in the client. Figures on one machine are to be without one, and
  [across machines](scattered-reads.md) it would save little.
