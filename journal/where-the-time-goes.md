# Where the time goes

## A window

`benchmarks/dataflow.py --profile`: 8 shares, no log and no clients, CPU for each worker and window,
on an AMD EPYC (Zen 3). These are from `55efe5b`, before appends stopped searching their lists.

| ms | `steady` 120k/s, 0.3 s | `flash-sale` 600k/s, 0.7 s | `purge` 600k/s, 0.7 s | `steady` 1.5M/s, 0.7 s |
|---|---|---|---|---|
| agree and route | 5 | 10 | 9 | 16 |
| change the graph, and its deltas | 10 | 51 | 50 | 123 |
| layer 1: features arrive and are pushed | 9 | 37 | 31 | 80 |
| layer 1: lost maxima, outputs | 26 | 74 | 70 | 100 |
| layer 2: rows are sent and received | 51 | 138 | 111 | 177 |
| layer 2: hubs, publishing | 10 | 87 | 79 | 63 |
| all | 112 | 397 | 350 | 559 |
| rows received | 151k | 1.08M | 1.08M | 1.74M |
| deltas | 170k | 291k | 302k | 717k |
| arcs scanned | 185k | 4.5M | 4.5M | 6.5M |

We have no such split for `celebrity`. Its total at 1M/s in windows of 0.5 s was 446 ms, against
371-423 for `steady`, 443 for `flash-sale` and 402 for `purge` (`2f74f87`).

## Against the floor

A bare kernel with no graph around it, on the same machine, pushes a delta in 42 ns and scans an arc
in 36 to 45 ns with prefetching.

| | bare kernel | ours |
|---|---|---|
| a delta, sum and max | 42 ns | 71 ns at 1.5M/s; about 110 ns in small windows, whose caches are cold |
| an arc scanned | 36-45 ns | 15-17 ns, because whole rows stay in vector registers |

So a scan is well under what we took for the floor, and a delta 1.7 times it. The largest part is
**moving rows**: about 100 ns each to pack, send, receive, look up and store, and under load nearly every
buyer's row goes to nearly every worker in every window.

## The ten cores

`steady` at 600k/s, `06c771a`: the log takes 1.3 cores, the sequencers and stores 0.2, and the workers
7.0. On a Xeon at 300k/s, the thread that serves reads and fetches the log took 0.37-0.39 of each
worker's core, and a profile of one such core, without its idle time, was 51% compiled kernels, 19%
the operating system, 17% the interpreter and 7% NumPy.

The rated load is not set by throughput: `purge` has carried 1.6M updates/s, 4.5 s behind. It is set
by the 2 s. Lag is about two windows, a dense window has a fixed cost of about 200 ms of CPU, and the
dataflow gets only 60 to 70% of its core.

## Sharing the cores

`benchmarks/scheduling.py` at `06c771a` switches between five arrangements on one running cluster,
three turns each. Figures are means over a turn of each second's read p99 and worst send-to-visible.

| dataflow thread | 600k updates/s: read p99, ms | visible, s | 2M ids/s: read p99, ms | visible, s |
|---|---|---|---|---|
| nice 10 | 16, 15, 16 | 1.57, 1.40, 1.75 | 23, 20, 24 | 0.63, 0.55, 0.54 |
| `SCHED_IDLE` | 12, 11, 11 | 2.07, 1.52, 2.04 | 13, 13, 12 | 0.68, 0.68, 0.70 |
| **nice 10, a core for each worker** | **10, 11, 12** | **1.26, 1.40, 1.74** | **12, 11, 11** | **0.47, 0.41, 0.40** |
| idle, a core for each worker | 10, 12, 10 | 1.51, 1.51, 1.40 | 11, 11, 10 | 0.49, 0.46, 0.52 |
| idle, only that thread pinned | 11, 11, 11 | 1.48, 1.77, 1.42 | 14, 13, 14 | 0.67, 0.66, 0.66 |

Pinning halves the read tail for nothing, so `up` does it where cores are few (`cluster/cores.py`). We
had expected it to hurt, by stranding what the log leaves of its two cores. Our first trial said that
it did, with windows of 3 s; that trial's script very likely put workers on the log's cores. The real
price is that any other busy process on a worker's core slows the whole replica.

## Wider models

`benchmarks/dataflow.py --width N --window 0.4` at the base rate, `8092ba1`, on a shared Xeon, one run
each. The last two columns are `graphtide-lab bench steady --width N --seconds 30` at `8c69896` on that
machine, while other work kept it overloaded.

| width | CPU for a window | a read, for each id | bytes sent in a window | peak memory per worker | the whole run |
|---|---|---|---|---|---|
| 16 | 46 ms | 1.1 us | 1.9 MB | | |
| 64 | 74 ms | 3.3 us | 6.8 MB | 3.7 GiB | right, but does not hold: read p99 39 ms, and stale at first |
| 128 | 156 ms | 8.3 us | 13.4 MB | 6.3 GiB | right, but does not hold: 8 s behind throughout |

Width 64 again, for 60 s on that machine when it was quiet (`bd58bac`), did not hold either: read p99 was
14 ms, but the lag passed 2 s at the start and then about every 5 s, which is the audits' rhythm.

At width 128 the matrix product leads, at 7 us a vertex, since its weights no longer fit the first cache.
Both runs began behind, we think because the second copy of the mirrors is first touched after `up` has
returned, and fresh memory is slow there. We tried touching it while a snapshot is restored. In one pair
of runs at width 16 that made a recovery slower, 10.7 s against 7.3, so we took it out again.

## A regression that we announced, withdrew, and found again

After the grid, the general layer and the undo area, `celebrity` at 500k/s failed, and we announced a
regression. Run alternately on one EPYC, a window of 0.7 s cost 531 and 558 ms of CPU before those
changes (`a506775`), and 541 and 557 after (`cd2497b`), and there both versions failed. On the next
EPYC the same window cost 404 to 489 ms. A dense window is mostly fixed cost, so a machine that is a
quarter slower loses much more than a quarter of its rate. Chunks of 512 and 768 KB, to halve the
interpreter's share, were no faster than 256 KB: 433, 441 and 432 ms, each the mean of four runs.

That benchmark has no reads, audits or snapshots, and the overloaded runs showed nothing. On the whole rig
at 300k/s the older version was fresher in four pairs of four, by about 0.3 s at the median.
Then we switched things off, for one run of 14 s each. Send to visible, p50 and worst, was 1.11 / 1.74 s
and 0.97 / 1.72 s as it is; 1.09 / 1.71 s without audits and snapshots; and **0.83 / 1.33 s without the undo
area**, whose reads are then wrong. So we took it for the price of keeping the mirrors once, and brought the
second copy back for up to 32 workers (`0e4e801`). That was a wrong guess, and so was the next. Each row
is alternated with `a506775` on one machine, on `celebrity`:

| send to visible p50, s | rate | `a506775` | with the change |
|---|---|---|---|
| two copies again | 300k, 400k, 400k, 500k | 0.83, 1.04, 1.01, 1.05 | 1.11, 1.19, 1.15, 1.38 |
| the undo area, and audits every 20 s in place of 2 | 400k | 1.01, 0.92, 0.88 | 1.26, 1.14, 1.21 |

The second copy won nothing, and is removed again. Audits do take 7% of a saturated worker's time, but
windows are 0.7-0.85 s without them, where they were 0.5-0.65. The dataflow alone, with two copies, costs
444-576 ms a window against 461-524. It took
[a better way to measure](finding-a-regression.md) to find the cause.

## A minute is not enough

We rated the rig at 500k updates/s, and later at 300k, on runs of a minute. With the regression gone,
`celebrity` held 400k for a minute three times in three, at worst 1.88 s behind, and we expected it to hold
for ten. It did not, and nor did 300k, whose first eight minutes had stayed under 1.7 s (`936ee0d`, an EPYC).
The promise binds the worst batch, so one slow spell fails a run. The rating is now
[200k](runs/one-machine.md#ten-minutes). Those runs had no reading of the machine's speed, but
[a later hour](soak.md#the-machine-or-the-engine) points to the host.

## What we meant to try next

All four have since been done: [waking the read thread less](finding-a-regression.md#the-other-third-of-the-core),
[auditing in smaller steps](windows.md), [leaving out a ReLU's zeros](the-grid.md), and
[no longer copying the mirrors](memory-for-mirrors.md).

## At full size

[A table of its own](runs/where-the-time-goes-at-full-size.md) has each phase's long tail, and the limit.
