# The pipeline on seventeen machines

## The question

Seventeen workers of 8 cores are the fewest that form a grid. With 136 shares and 3.3 times their updates, each handles about as many rows
as it would at Kestrelmart. The aim was to hold there, with half of `ea0779a`'s median lag. **It does not hold yet.**
[The records of the runs](runs/many-machines.md#seventeen-machines) have the runs. This is what each one taught us.

## The first pipeline was slower

[Streaming within a layer](streaming-within-a-layer.md) had won on one machine, behind capped links. On the fleet it saved 423,000 updates a second
where the old code saved 519,000. At any time one or two hosts took 2 to 4 of a machine's cores. The worker there spent up to 2 s of its own on a window
that took a quiet one 0.4 s, and all the others waited for it.

| our guess | the trial | updates saved a second; median lag |
|---|---|---|
| Threads lose time by moving between cores. | Pin the threads of half the workers, at 673,000 a second. | 332,000; 5.4 s. No better. |
| Eight threads are too many for the cores that are left. | Four threads, at 408,000 a second. | 283,000; 4.3 s. Eight gave 205,000 and 5.1 s. Neither kept up. |
| Each hand-over of the interpreter lock waits for a wake-up, and they come one after another. | Time every job and socket call of a round. | There were 5,500 in a round. |

The third was the cause. With larger jobs and [one kernel for all sockets](one-pass-over-all-links.md), the same machines saved 372,000 of
408,000, while their hosts stole more. [Two windows in flight](two-windows-in-flight.md) added nothing that we could tell from noise.
Then three machines were taken from us, and we began again on others.

The lesson: a cap on a link imitates a slow network, but nothing on one machine imitated a slow wake-up. We should have counted context switches from the start.

## Against the old code

These ran on the second set of machines, within 25 minutes, at 673,000 updates a second. Each is one run.

| code | seconds | cores stolen, mean | updates saved a second | median lag, s | MB/s received |
|---|---|---|---|---|---|
| `ea0779a` | 60 | 0.63 | 553,000 | 3.0 | 81 |
| the pipeline | 60 | 0.57 | all | 1.35 | 97 |
| the pipeline, waking fewer helpers | 40 | 0.51 | all | 1.2 | 112 |
| the same | 180 | 0.74 | 631,000 | 2.4 | 95 |

So the lag was halved in the short runs, and not in the long one. Plain sockets on 16 of the first machines moved 100 MB to each in 0.66 s at the median and
0.98 s at worst, or about 150 MB/s. Under overload a worker now receives 95 MB/s.

## Waking fewer helpers

After the first fix, the slowest worker applied updates at one core's worth of CPU. So we woke a helper only for a millisecond of work.
On the fleet that saved no time: applying took 36 ms of a window with it, and 34 without. On single machines it cost some.
Each figure here is the mean of four runs' median lag, in ms. The versions took turns, for 25 s each, on five cores.

| machine | load | `ea0779a` | waking fewer | waking readily |
|---|---|---|---|---|
| 1 | `steady`, width 128, 2 shares, 30,000 updates/s | 574 | 594 | 571 |
| 3 | the same | 566 | 637 | 567 |
| 2 | `celebrity`, 4 shares, 300,000 updates/s | 467 | 479 | 466 |
| 4 | the same | 424 | 440 | 438 |

We took it out. The last column is the present code, which is as fast as the old at those loads. No read failed in any of the 48 runs, and two missed the read p99, at 21 and 25 ms.
[waking-helpers.csv](../benchmarks/results/waking-helpers.csv) has them all.

## Pinning, again

With the interpreter lock out of the way, we pinned each of the dataflow's 8 threads to a core of its own, and let it go again, on a running cluster.
It had 5 workers, 40 shares and 360,000 updates a second. The runs are of 30 s, in this order, and their answers were not checked.

| threads | cores stolen from a worker, mean | median lag, s | slowest worker's layer 2, ms: took, ran, waited for a core |
|---|---|---|---|
| free | 0.54 | 0.92 | 262, 837, 391 |
| pinned | 0.62 | 1.07 | 308, 924, 397 |
| free | 0.95 | 1.21 | 324, 803, 561 |
| pinned | 0.84 | 1.30 | 385, 848, 523 |

A pinned thread waits as long, with no other of ours on its core. So we had guessed wrong: most of that wait is not the guest's doing. It follows what the host
steals, and is probably the time that an idle virtual core takes to be run again. In the last run the slowest worker applied a window in 114 ms and the
fastest in 36, for 144 and 98 ms of CPU. We do not pin.

## Why even the slowest worker waits in `route`

In the long run it waited there for 140 ms of its mean window, so we suspected a cost that all pay: the two hops, or chores that each worker does at its own time.
Workers log their unusually slow windows, and four under load were logged by at least 16 of the 17. So for those we could look at one window across the workers.

| window | least wait in `route`, ms | by | median wait, ms | ended last, and how long after the median, ms |
|---|---|---|---|---|
| one by itself | 10 | worker A | 50 | A, 130 |
| three in a row | 0 | B | 200 | B, 300 |
| | 0 | B | 350 | C, 600 |
| | 0 | C | 650 | B, 600 |

Someone hardly waits at all. In the two cases where we have the window before, it is the worker that was last to end that one. Such a worker had waited for its peers for at most 60 ms of a second layer of 0.8 to 1.4 s, and
its chores took 30 to 80 ms. So `route` is only where the others wait for the end of its second layer. Neither B nor C was the slowest on average: it is a different worker
from one window to the next, and the mean of the slowest hid that. At the base rate all wait 16 to 20 ms. There is nothing to mend in the round itself.

Nor would it help much to choose machines by a short test. We looked at three starts of 17 workers. In two, the pair that had most stolen from them in the first 10 s stayed bad.
In the third, the worst pair had begun with next to none. In all three, some machine that began with next to none later lost over a third as much time as it ran.

## What is left

- **The slowest host sets the pace.** In the long run, the slowest worker had 989 ms of its own work in a window, and the fastest 597. At the base rate,
  `flash-sale` marked reads in three spells of about 3 s. In the last, one worker spent 1 s in layer 2, where its mean was 0.24.
- **Threads wait for a core on a machine that is mostly idle.** In that long run, layer 2 ran for 1,507 ms and waited 780 ms for a core, while 2.9 of 8 cores were busy.
  Pinning does not help.
- Not tried: giving a slow machine fewer vertices, replacing the slowest with spares, and a second replica, which lets a read use whichever is ahead.
