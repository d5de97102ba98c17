# An hour with a fault every minute

## The problem

The benchmark ran for at most ten minutes, with at most one fault. The fault tests ran on a graph of
40,000 vertices. Neither could show what grows slowly, or what each recovery leaves behind.
[The soak](../lab/soak.md) is the benchmark with a list of faults, more gauges and another judge.

## Choices

| question | options | chosen, and why |
|---|---|---|
| build on what | the fault tests record every row, and could not take hundreds of millions of updates; the benchmark makes its batches again from the seed | the benchmark. Its clients keep 53 bytes for each request, 1 GB in the hour, and no update |
| who is restarted | anybody; all but two | all but two. With a fault a minute, a log node would live for some eight minutes, and no leak could show |
| what is compared | a fitted slope; peaks; medians | medians, of two quarters. One log server's memory went from 190 to 310 MiB and back within two minutes, and a disk's size is a sawtooth |
| of what | all servers together; each program | each. A sequencer that doubled would add 0.2% to the sum |
| growth or leak | stop the arrivals; allow for them | allow for them, since they are part of the workload. That makes the rule lenient, so we also looked at the graph's memory by itself, below |
| when to check answers | beside the load; afterwards | afterwards, as the oracle would take the clients' cores |

The rule was written before the first rehearsal, and no limit in it has changed since.

The oracle took 15 to 25 s to replay 90 s of updates, on a crowded machine, with 7.5 s of CPU in the
process that applies them. Receiving five small arrays for each batch, and starting threads for every
200, were much of that. With batches joined and 800 at a time it took 2 s, and 4.6 s of CPU, on a
quieter one. So the two times do not compare.

## Rehearsals

All shared their cores with other work.

| | shares, updates/s | faults | holds | |
|---|---|---|---|---|
| 1 | 4, 75,000 | 20, one in 30 s | **no** | Fresh again after 38 s at worst, four periods ended unhealthy, and one log server went from 256 to 346 MiB. The load average reached 70 on 32 cores. |
| 2 | 4, 75,000 | 48, one in 30 s | yes | The same code. 26 s at worst. |
| 3 | 8, 150,000 | 14, one in 40 s | yes | 9.5 s at worst. |
| 4 | 3, 56,000, `flash-sale` | 45, one in 20 s | **no** | A wiped log node took 16.5 s to be healthy, 0.3 s past its period. |

No answer was wrong in any. The first led to the one change in the engine: a dataflow that other
programs starve [goes back to normal priority](sharing-a-core.md#starved-by-other-programs). The second
was over twice as long, and showed no trend in any log server's memory.

## What grows

**A worker, by 460 MiB in the first hour that we ran.** Lists ended up in the blocks that their longest
moment had needed, and the first recoveries took room that later ones reuse. Neither is a leak, and
[the first is mended](memory-over-hours.md).

**The graph itself, under `flash-sale`.** In the fourth rehearsal a worker gained 16 MiB a minute, and
the disks grew too. At that rate the generator drains past sales more slowly than it adds new ones,
which the rule does not allow for. We then counted one writer's adds less its removals, over five minutes:

| updates/s, 8 shares | 12k | 100k | 200k | 500k | `steady`, 200k |
|---|---|---|---|---|---|
| edges gained by a share in a minute | 15,900 | 97,500 | 73,900 | 1,100 | 900 |

So it grows at the base rate too, and fastest in between: by 1.6% of a share a minute at 100k. A sale gains edges at a fifth of
the rate, up to 30,000, and old ones drain at a thirtieth, which catches up only at 480k. A ten-minute run at 200k
therefore ends on a graph 12% larger than it began. That works against the engine, and we left the workload as it is.

## The first hour

[It did not hold](runs/soaks.md#every-hour-that-we-have-run). We had chosen 200,000 updates a second as
half of the rated load, and the rating then came out at 200,000.

The median lag was 0.81 s in minutes 6 to 19, 0.77 s in minutes 33 to 46, and 1.26 s in the last
fourteen. So it was a step and not a slope, and nothing that we read from outside stepped with it.

## The machine or the engine

Either the host had slowed the machine down, or an old worker gets slower. The second was easy to believe.
Mirrors lose the order that speeds up finding them, hubs are promoted sooner than they are demoted, and
lists scatter over their pools. Any of those might cross a threshold, which would make a step.

**Age, without the machine.** `benchmarks/ageing.py` keeps three replicas in the same processes, and has them
take turns, window by window. One has been through 50 minutes of the stream. At `4f72af6`, on the Xeon, in
40 windows of 0.5 s at 200,000 updates a second:

| ms of CPU for each worker and window | young | old | old, restored from a snapshot |
|---|---|---|---|
| after 50 minutes | 222 | 211 | 203 |
| after none, as a control | 224 | 223 | 222 |

So age costs 4%, and the graph that the stream leaves is cheaper by more than that.

**The same hour again, watched.** We repeated the command and the seed at `4f72af6`, to look and not to pass.
The same updates and the same plan of faults should bring the same step, if it is ours. It did not come: the
medians of the three stretches were 0.86, 0.88 and 0.86 s. Meanwhile a probe timed two fixed pieces of work
on the workers' cores. Here are the 261 spans of ten seconds with no recovery in them, in fifths:

| fixed arithmetic, ms | 1.83 | 1.99 | 2.10 | 2.22 | 2.39 |
|---|---|---|---|---|---|
| a window, s | 0.32 | 0.40 | 0.44 | 0.48 | 0.50 |
| share of its core that a worker spent outside the dataflow | 0.27 | 0.30 | 0.31 | 0.32 | 0.32 |

A machine that is 30% slower makes windows 55% longer. Reads take more of the core, the dataflow does less
with the rest, and a longer window changes more rows. The probe ranged from 1.7 to 2.6 ms even while the
machine's other cores were idle, and the kernel reported next to no stolen time. Presumably the host
runs other tenants on the other halves of our cores.

That hour still missed one limit: after one fault, a read was stale 33.5 s later. It was in the minute
in which we started the test suite on the other cores.

**So it is not age.** The machine is the likeliest cause, but nothing can prove what happened in an hour that had
no probe. What is ours is the lack of slack.

## Looking for slack

Each row ran at once with the unchanged engine, on the same cores: `benchmarks/dataflow.py --rate 200000
--window 0.5`, which is about how the soak runs. These are single pairs on the Xeon.

| ms of CPU for each worker and window | before | after | kept |
|---|---|---|---|
| **Look further for the next mirror** (`07f4095`), see below | 246 | 218 | yes |
| The same on `celebrity`, at 300,000 in windows of 0.7 s | 374 | 372 | |
| Hubs from 1,024 arcs, not 256 | 215 | 191, but an id read costs 1.6 us, not 1.1 | no |
| Deltas in the last layer, in place of scanning the hubs (with the profiler on) | 215 | 324 | no |
| Prefetch the cells beyond each of a hub's segments | 198 | 201 | no |

Rows arrive in the order of their mirrors, and each id was sought among the 16 numbers after the last one.
We had tuned that at a million updates a second, where most rows change. At the rated load a fifth change,
so gaps of over 16 are common, the search gave up, and every id was hashed. It now looks up to 96 ahead.

| ns for an id, by the share of the rows that changed | 1% | 5% | 10% | 17% | 30% | 60% |
|---|---|---|---|---|---|---|
| hashing | 28 | 22 | 20 | 22 | 21 | 20 |
| 16 ahead | 29 | 24 | 25 | 23 | 11 | 7 |
| 96 ahead | 37 | 33 | 17 | 11 | 9 | 9 |

So it loses where few rows change, which is where there is time to spare. We had also meant to keep each
maximum's runner-up. But the rescans that it would shorten are only 13 ms of this window, so we did not build it.

**On the whole rig we could not show that gain.** [Three alternating pairs](runs/one-machine.md#the-rated-load-on-the-xeon) differed
more among themselves than between the versions. We kept the change on the strength of the sharper test.
## The last two hours

With that change and [tighter lists](memory-over-hours.md), we ran the failed test again, and beside it the hour at half the rated load.
That one held. The failed test failed again, after two faults, so the slack that we found is not enough.
Its lag was highest in the first quarter this time, which is one more reason to acquit age.

**A gauge that failed.** For those runs we gave the benchmark a *yardstick* (`014019e`): the probe's arithmetic, cut to under a
millisecond so as to hold up no read, and timed once a second. It was to be the witness of the next slow spell. But by the minute
its correlation with the lag was -0.02 in one run and 0.24 in the other, and we removed it. Perhaps, with both rigs busy, the
cores were shared all the time, and the spells came from something that it does not feel, such as memory or the disk. The two rigs' lags
did move together (0.69, and 0.46 in the minutes without a worker's fault), but they also had the same plan of faults.

Next we would record, for every window, how long each worker ran, waited for its core, and waited for its peers.

## Wrong guesses

- We watched memory and disk all along, and took the lag for safe.
- We expected the probe that fetched rows from all over memory, as the dataflow does, to follow the dataflow's
  cost best. Its correlation was 0.53, against 0.71 for plain arithmetic.
- We expected the log to go untrimmed while faults interrupted snapshots, and half-written snapshots to
  pile up. In the rehearsals a worker saved about every 45 s, by volume. In the hour the disks' medians
  moved by 2%, and the fullest that one ever got was 2,530 MiB.
- We took the workers' growth for the new vertices, which are a seventh of it.
