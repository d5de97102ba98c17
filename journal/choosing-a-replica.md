# Which replica a client reads from

Since 0.4.0 clients [read each replica for a slice of the ids](reads-in-slices.md), and no longer follow the one that trails. `b777268c` is the last release that did.

## The problem

Two replicas give the same bits at the same position, but they do not publish the same positions at
the same time: under load they are up to a window apart. A client may never go backwards, so once it
has seen position p from one replica it cannot use the other until that has reached p too. Yet when
a worker dies, reads must move at once: p99 is to stay under 100 ms, with no stale row.

## Options

**Alternate.** Every answer from the leader shuts the other replica out until it catches up, so this
turns into "follow the leader", which is the worst place to be when the leader dies. We did not
build it.

**Stick to one replica** until it fails. This was the plan. It is fine if the replica that fails
happens to be behind. If it is ahead, every read that touches the partition waits for the survivor's
next window, and a ranking read touches every partition.

**Read from the replica that trails.** Whatever it shows, the other has already published, so either
can be lost without a wait. The client keeps a watch on each worker to know both positions. That
alone is not enough: with reads always in flight, one of them lands just after the trailing replica
has overtaken the other, and raises the minimum position before the news arrives. So such an answer is thrown
away unseen, and the read is sent to the other replica, once.

We stopped one worker with SIGSTOP, froze the rest of its replica, and measured the next 3 to 4 s.
The servers were real, over a table of zeros, with windows of 0.5 to 1 s:

    python benchmarks/read_path.py --workers 2 --clients 2 --ids-per-second 80e3 --replicas 2 \
        --fault stop --window-s 1 --policy sticky trailing --seed 0 1 2 3 4 5 6 7

| policy | p99 in each of 8 runs, ms | slowest read |
|---|---|---|
| sticky | 151, 169, 6, 6, 80, 9, 5, 6 | 256 ms |
| trailing | 6, 6, 6, 13, 9, 6, 6, 6 | 36 ms |

Sticking passes most runs and misses the figure in some, by luck of timing. Trailing costs one hedge
(25 ms, noticed within 10 more) and nothing else, so we chose it.

On a real cluster (`celebrity`, 4 shares, 2 replicas, 60,000 updates/s, commit `99f8fcc`, one run
each, on a busy machine):

| fault | failed reads | stale rows | read p99 in the fault | slowest read |
|---|---|---|---|---|
| a worker killed | 0 | 0 | 11.8 ms | 36 ms |
| a worker paused | 0 | 0 | 13.2 ms | 39 ms |

## What it costs

- Readers see the older of two fresh positions. When a worker dies, the rest of its replica stops
  advancing, and so trails: clients stay with it until it marks an answer stale. In the runs above
  send-to-visible, 0.5 s at the median, reached 1.98 s. That keeps the promise with nothing to spare,
  while a fresher row was to be had.
- Reads are spread over time, not at each moment: all clients move together when the replicas
  overtake each other. Each replica must be able to carry all reads anyway, to hide a failure.
- A replica that is always the slower one gets all the reads, which slows it further. This ends
  when it goes stale and readers leave. We have not seen it happen, nor tried to provoke it.
- `at_least`, or a hedge that the leader answers, can lift a client's minimum position above the trailing
  replica. Until that catches up, the client is as exposed as a sticky one.

## A late fresh replica beats a prompt stale one

After a failure one replica is stale for some seconds. If a hedge went to it whenever the fresh one
was 25 ms late, every hiccup would produce stale rows. So a stale worker is used only once the fresh
one has hung up, or been silent for 2 s.

## Minimum positions, and where a read waits

A minimum position for each vertex would be exact but unbounded. One minimum position for the whole client would let a
lagging partition hold up every read. A fixed grid of ranges would not depend on the number of
workers, but a range that straddles two partitions lets one lift the minimum position of the other. So the
ranges are the partitions themselves. These are contiguous in the scrambled id space, so a token
from a cluster of another size maps onto them by overlap.

The first design parked `at_least` reads in the worker, under a budget in bytes. Parking in the
client is less code and safer: it can wait for both replicas at once, and the worker holds one
integer for each connection (the *watch*), however many reads are waiting. The price is one more
round trip for such a read.
