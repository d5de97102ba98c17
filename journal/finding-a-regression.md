# Finding a regression that was smaller than the noise

## The problem

After the work for large clusters and other models, `celebrity` on the standard rig was 15 to 35%
less fresh than at `a506775`. Yet the dataflow alone seemed to cost the same, and
[two guesses](where-the-time-goes.md#a-regression-that-we-announced-withdrew-and-found-again) had
been wrong. One machine's speed changes by more than that within a minute.

## Measuring at the same time, on the same cores

We had planned to bisect. But one version on the whole rig gave a median of 0.9 s and then, with other
work on the machine, 1.5 s, so alternating runs could not have told two commits apart.

What worked was to start both versions of `benchmarks/dataflow.py` **at once, on the same cores**, and
compare their CPU time. Whatever slows one slows the other. With
`--workload celebrity --rate 400000 --window 0.7`, on a Xeon:

| ms of CPU for each worker and window | `a506775` | `a5a6b87` |
|---|---|---|
| the graph, and layer 1 | 130 | 140 |
| layer 2: sending and receiving rows | 127 | 163 |
| layer 2: hubs, and publishing | 85 | 72 |
| all | 342 | 374 |

So it was 10%, in two places. Leaving out zeros and setting rows aside had made each row dearer, and
the general form of a layer costs a little in every kernel.

Ten per cent is enough. Near the rated load most of a window's cost grows with its length, since a
longer one changes more rows. A dearer window is longer, and so dearer again.

## What we tried

Each pair ran at once, as above, unless it says otherwise.

| | before | after | kept |
|---|---|---|---|
| **Pack once** a row that three quarters of a group need, and send it to all of them; look up missed ids together (`9fbbb1c`) | layer 2's rows 200 ms | 148 ms, for 4% more bytes | yes |
| **Write the undo past the caches**, so that its lines are not first read (`2fc415e`) | layer 2's rows 155, 139 ms | 141, 123 ms | yes |
| **Sleep between turns** of the read server (`be0a6be`), see below | 0.41 of a core | 0.28 | yes |
| Compile the scan again with constants, for one sum and one maximum (EPYC, alternately in one process) | 9.9 and 10.4 ns an arc | 9.5 and 10.1 | no |
| Prefetch the next group's lists while this one is added up (the same) | 9.5 and 10.1 ns | 10.5 and 10.9 | no |
| Apply an arc without multiplying or branching | 8 ms | 9 ms | no |
| Aggregate at the source, by splitting the 24,000 largest listings (not at once) | window 389 ms | 538 ms | no |
| The same for all 400,000 listings, with the list's limit lifted | 389 ms | 1,999 ms | no |

The last two are the nearest that we came to [our first plan](folding-the-last-layer.md), which was never
measured. With all listings split, a worker receives 356,000 rows and not 1.3M, and a read costs a
third. But a partial is several times a row's size, so the bytes doubled; every part is a hub, so 14M
arcs were scanned and not 5M; and partials are added up with NumPy. The scans alone took 314 ms, so
compiling the rest would at best have brought it near.

## The other third of the core

The thread that serves reads took 0.37 of each worker's core, and only 0.07 of that was the kernel that
folds. The rest was the interpreter and the operating system, on caches that the dataflow had just
emptied: the thread woke for each request, and again for each turn.

One cluster changed its settings every 4 s under `celebrity --rate 250k`, on a busy Xeon:

| clients' pause, ms | between turns, ms | how it waits | cores | read p50 in each second, ms |
|---|---|---|---|---|
| none | 2 | timer | 0.36 | 7.7-9.0 |
| 6 | 2 | timer | 0.35 | 8.3-9.8 |
| 8 | 2 | timer | 0.32 | 9.2-9.8 |
| none | 4 | timer | 0.32 | 9.6-11.3 |
| 6 | 3 | timer | 0.31 | 9.2-10.8 |
| *a second run:* none | 2 | timer | 0.41 | 7.7-10.3 |
| none | 2 | coalescing wake-ups | 0.33 | 6.7-9.2 |
| **none** | **3** | **coalescing wake-ups** | **0.28** | **7.7-10.6** |
| 7 | 3 | coalescing wake-ups | 0.29 | 9.9-11.6 |

To *sleep* is to block the whole event loop until the next turn. Requests would have waited for that
turn anyway, so they lose nothing, and one waking collects them all. The log's messages wait up to 3 ms
too. On a quiet EPYC the median read went from 6.4 to 7.6 ms, and p99 from 11.0 to 11.9.

## Where that left it

On an EPYC, at once on the same cores, a window costs 318 ms against 321 at `a506775`. On the whole
rig, `celebrity --rate 500k --seconds 20` had a median of 1.07 s for both, in one pair of runs. Before
the undo went past the caches, three pairs at 400k, 500k and 600k had still been 13, 22 and 7% behind.
[Runs on one machine](runs/one-machine.md) has the longer runs.

Later we ran `celebrity` on the whole rig on the Xeon, with nothing else running. Only one run held.

| send to visible p50 / max, s | `a506775` | `ebb90fc` |
|---|---|---|
| `--rate 400k --seconds 18`, alternately | 1.51 / 2.69, 1.50 / 2.89, 1.70 / 3.01 | 1.24 / 2.17, 1.39 / 2.23, 1.33 / 2.17 |
| `--rate 300k --seconds 25`, both at once on 16 cores each | 1.52 / 2.61, 1.98 / 3.21, 1.48 / 2.45, 1.43 / 2.29 | **3.41 / 6.59**, 1.97 / **4.43**, 1.29 / 2.07, 1.24 / 1.86 |

The new version was fresher in five pairs of seven. We cannot explain the other two, which came first.

Layer 1 is still a quarter dearer than it was, and layer 2 cheaper by as much.

## Wrong guesses

- We blamed the undo area's design, and then the audits. The first was a small part, and the second none.
- We were sure that the general scan spilled registers without AVX-512. It waits for memory, whatever
  we do to its arithmetic.
- We meant to ask clients for longer pauses while the dataflow is behind. Fewer messages saved little;
  fewer wakings saved more, and needed no controller.
- We had tried blocking the loop twice before, and dropped it both times. [One trial](read-path.md) saw no
  gain, probably because at 120,000 updates/s the dataflow often rested. The other saw the gain, but also
  a median of 10 ms, which we cannot explain. This version sends its answers before it sleeps.

## What we would try next

1. Keep each maximum's runner-up in layer 1. Rescans for lost maxima are an eighth of a window, and on
   paper two thirds of them would go.
2. Take in the log once more between the layers. The last layer is over half of a dense window, so the
   worst lag should fall by about a tenth.

We built neither, and [found the time elsewhere](soak.md#looking-for-slack).
