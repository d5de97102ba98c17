# On real machines

**The problem.** On one machine, eight workers carry 25 times a share's updates. We expected one-core
machines to be limited by bytes, and only near 1,000 workers. The first run, on 8, did not hold at one
share. [The records of the runs](runs/many-machines.md) have the final figures; this is how we got to them. Every figure
is from one run, on machines whose speed changes by the minute.

## 8 workers: snapshots

At `046a77c` a worker's machine was 47% busy, yet the lag reached 5 s and writes were refused. The
meter's bytes showed why: a worker sent three copies of its snapshot at 150 MB/s for 3 s. The tunnel
took its core, the niced dataflow starved, and all the others waited for it. Snapshots between machines
are now a trickle, taken in eight turns. With that and the changes below, `steady` held.

## 32 workers: reads and audits

`steady` at a full share, on the same 32 machines, for 20 to 60 s.

| | thousand updates/s saved, of 48 | visible p50, s | read p99, ms | cores: mean, busiest |
|---|---|---|---|---|
| `9a56e7d`, no relays | 27 | 4.9 | 161 | 0.57, 0.78 |
| with a hundredth of the reads | 48 | 1.0 | 103 | 0.45, 0.72 |
| all the reads, through 4 relays | 35 | 3.8 | 159 | 0.53, 0.79 |
| and the dataflow not niced | 36 | 4.6 | 3,029 | 0.49, 0.78 |
| `d32f78c`, relays, audits every 20 s, hubs from 64 arcs | 45 | 1.8 | 129 | 0.44, 0.71 |
| `baa439c`, relays, audits every 20 s, reads gathered for 20 ms | 48 | 1.3 | 136 | 0.51, 0.75 |
| the same, on other machines with two cores | 48 | 0.6 | 54 | 0.55, 0.92 |
| `9eade82`, with those settings, on other machines with one | 48 | 0.5 | 49 | 0.38, 0.53 |

We kept the last settings (`86d2097`). Audits had taken 12% of the time, in rounds that wait for
everyone. The price is that a full pass now takes 85 minutes. Rows differ in more than one change, so
the table does not say how much each gave. The last row is the warning: it holds with room to spare, and
we know of no commit in between that would explain it.

The run with no niceness found a bug. One worker fell behind, clients asked a second relay for the same
rows, its load doubled, and 75,130 reads failed. `183fa1e` mended that.

## 32 workers: is the grid worth its rounds?

We expected that it was not. These are `a5a6b87` on the same machines, for 20 to 25 s each, with `MOST_DIRECT`
and then also `_FEW_WORKERS` raised from 16 to 32.

| | rounds in a window | a window at one share | at three shares' updates | `celebrity`: thousand updates/s saved |
|---|---|---|---|---|
| **the grid, giants split** | 8 | 105 ms | 275 ms | 44 |
| all to all, giants split | 4 | 136 ms | 388 ms | 28 |
| all to all, nothing split | 4 | 107 ms | 655 ms | 32 |

So both stay at 16. Four rounds with 31 peers are 124 messages, and eight with 5 are 40.

## `celebrity` at 32: nothing outside the dataflow helps

We traced every round on every worker. Nearly all of a window was one exchange of 70 to 95 MB, and the
same two machines were last in half of all rounds. One of them spent 0.23 of its core on the dataflow,
0.17 on reads, a third on the tunnel and the kernel, and was kept waiting by its host for 0.18.

| tried, all to all | result |
|---|---|
| CUBIC instead of BBR on the links, by turns within one run | 48.9 MB/s in that exchange, against 48.8 |
| a switch interval of 5 ms instead of 0.5, likewise | 43.3 MB/s |
| a hundredth of the reads | all updates saved, but still 4.1 s behind at the median |

Windows would have to be under half as long, and with almost no reads they were 1.8 s. We changed nothing.
It needs [fewer bytes](pushing-or-pulling.md#recomputing-at-the-receiver).

## 250 workers

| at a full share of `steady` | saved | visible p50 | a window |
|---|---|---|---|
| `b3fcbe9` | 59% | 5.4 s | 2.2 s |
| `696e446`, with [half the rounds](fewer-rounds.md), on quieter hosts | 95% | 1.6 s | 0.55 s |
| and with the 16 slowest machines replaced | 100% | 1.2 s | 0.46 s |

Only a twentieth of the machines stood out as slow, so replacing them looked like enough. But in the next
run the slowest was 89% busy or waiting, where it had been 82%. A host's crowding comes and goes. So we did
not build a spare that takes over from a straggler.

Replacing 15 at once showed that spares all raced for the same assignment, and that the losers restarted. The
last had its assignment 32 s after the first. Takeovers are reserved now.

## 1,000 nodes

We had the machines once, for 28 minutes, and it was 18 before the first write. So everything was
rehearsed at 250, and the oracle now deals its graph while the cluster loads. Loading 5.6 billion edges,
the grid of 931, the tree of read indexes, log readers and relays all worked at the first try.

We left out 69 of the 1,000 shares, since a machine was projected to need 3,760 of its 3,983 MiB for all.
With 931 the fullest reached 3,818, so that was right.

There was time for three runs and the events. We began at what we took for a safe load, meaning to step
up, and had to step down. Each run missed for another reason: the first writes and read latency, then an
audit and a hiccup of the log, then audits and the generator. We had sized the load by rows and bytes, which
were never the limit. A lower rate does not shorten an audit, and we did not see the 20 s rhythm until it was too
late. Audits' marks are set by the sequencer, with no option to space them further.

## What we got wrong

- **We blamed the fold.** A read scans about 48 mirrors for each id, and was second in the profile. But
  with hubs from 64 arcs, which should scan a fifth as many, it was still second, while the deltas'
  share doubled. Then we halved all the traffic, and the slowest machine went from 0.91 to 0.83, waiting
  for its host included. A turn of reads cost it about 600 µs in the fold, 750 µs to send and 400 µs in
  the event loop. We think that code which runs briefly after a sleep finds cold caches on a crowded
  host. So we made turns rarer, and left the threshold alone.
- **We looked at the mean**, and even fitted the capacity model to it, with a limit of 45% of a core. Then 32
  evenly slow machines held at 64%, and 250 uneven ones failed at 44%. Lockstep hides overload as waiting,
  on all machines but one. The busiest had 73% and 71%, so the model now prices that one. On the new runs
  the mean fitted within 33%, with no price for a row, and the busiest within 21%.
- **We hoped to pick fast machines with a short test.** The machine that was slowest in most runs was
  among the faster at a Python loop.
- **We put four `purge` writers in one process.** Each followed every other writer's features with a
  random generator of its own, and at 32 shares they fell 30 s behind. It is one draw now, and they keep up.
  At 931 we put eight `flash-sale` writers in one, which had been fine at 250, and on crowded hosts was not.
- **We ran the first 250 with no warm-up**, and one worker got no reads for 30 s. The network sets a
  link up on first use, which may be why. A run now waits until it has read every partition, and in 11 more
  runs of 250 and 931 it did not recur. That does not prove the cause.
- **We left too little time to copy the last results** from 1,000 machines, so the answers of the run with
  the lost machine went unchecked.

## What held up

Counting on paper, with nothing fitted, gives 2.30M mirrors and 62,000 rows a second for each worker at
8, where the first run had 2.30M and 65,000. Before running, we predicted 8.3M mirrors at 250 and 9.35M at
931, and found 8.5M and 9.55M. So `graphtide plan` counts work on paper, and fits only its prices.

## What we would try next

1. **Audits that do not stop the replica**: narrower stripes on large ones, or checks that ride with a
   window's rounds. At 931 the stale reads of two runs of three came with them.
2. **Pace the replay after a loss**, which at 931 deposed the sequencer three times.
3. **Let fast workers run ahead**, so that a window costs the slowest machine's total, and not the sum
   of the slowest in each round. In the traces that was 25.8 s against 21.4 for `celebrity`.
4. **Two replicas at 250**, which should hide a lost machine, and some of the stalls.
