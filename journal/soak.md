# An hour with a fault every minute

## The problem

The benchmark ran for at most ten minutes, with at most one fault. The fault tests ran on a graph of
40,000 vertices. Neither could show what grows slowly, or what each recovery leaves behind.
[The soak](../docs/soak.md) is the benchmark with a list of faults, more gauges and another judge.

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

**The lists' pools, for some hours.** A worker gained about 100 MiB in its first ten minutes with no
more edges than before. We put one partition of eight through the base stream, with no cluster, at a
twentieth of the size and rate. These are its three pools, scaled up again, in MiB:

| minute | 0 | 12 | 30 | 60 | 120 | 240 |
|---|---|---|---|---|---|---|
| entries | 185 | 186 | 185 | 185 | 186 | 186 |
| blocks in use | 266 | 321 | 346 | 362 | 379 | 390 |
| pools, with free blocks | 266 | 347 | 387 | 417 | 448 | 469 |
| pools, with vertices arriving | 266 | 347 | 379 | 398 | | |

A loaded list has the smallest block that fits. It doubles when full, and halves only below 3/16, so a
list whose length wanders ends up in the block that its longest moment needed. The block that it left
can be reused only by a list of that size. So this is no leak, but it is 200 MiB that a short run does
not show. We left it: shrinking sooner costs a copy whenever a list crosses the line, and we did not
measure that.

**A step of up to 100 MiB at some recoveries.** In the third rehearsal most workers took one. In
the hour, `worker-0` gained about 200 MiB at its first two recoveries. We did not find which arrays it is.

**The graph itself, under `flash-sale`.** In the fourth rehearsal a worker gained 16 MiB a minute, and
the disks grew too. At that rate the generator drains past sales more slowly than it adds new ones,
which the rule does not allow for. We then counted one writer's adds less its removals, over five minutes:

| updates/s, 8 shares | 12k | 100k | 200k | 500k | `steady`, 200k |
|---|---|---|---|---|---|
| edges gained by a share in a minute | 15,900 | 97,500 | 73,900 | 1,100 | 900 |

So it grows at the base rate too, and fastest in between: by 1.6% of a share a minute at 100k. A sale gains edges at a fifth of
the rate, up to 30,000, and old ones drain at a thirtieth, which catches up only at 480k. A ten-minute run at 200k
therefore ends on a graph 12% larger than it began. That works against the engine, and we left the workload as it is.

## The hour

[It did not hold](../docs/soak.md#the-result), and we did not run it again. It turned out to be at the
whole rated load, and not at half.

The median lag was 0.81 s in minutes 6 to 19, 0.77 s in minutes 33 to 46, and 1.26 s in the last
fourteen. So it was a step and not a slope, and nothing that we read from outside stepped with it.

| suspect | for | against |
|---|---|---|
| the host slowed the machine down | The window that rebuilds took 1.4 to 2.6 s until minute 44, and then 2.8, 3.3 and 3.8 s, for much the same work. The oracle afterwards took 273 s, where we had projected under 200. | We have no reading of the machine's speed. No other program took the servers' cores. |
| an old worker gets slower: larger pools, more hubs, more mirrors | `worker-0` was never restarted, and the slowest sets the pace. The same rebuilds fit this too. | Those grow smoothly, and were growing while the lag was level. |

The next soak should time a fixed piece of work each minute, and keep each worker's CPU time and
counters by the minute. That would tell the two apart. This one kept only the whole run's.

## Wrong guesses

- We watched memory and disk all along, and took the lag for safe.
- We expected the log to go untrimmed while faults interrupted snapshots, and half-written snapshots to
  pile up. In the rehearsals a worker saved about every 45 s, by volume. In the hour the disks' medians
  moved by 2%, and the fullest that one ever got was 2,530 MiB.
- We took the workers' growth for the new vertices. In the table above they add nothing, presumably
  because they draw edges away from the old buyers, whose lists then double less often.
