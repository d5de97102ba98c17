# What a worker gains in an hour

## The problem

In [the soak](soak.md), a worker that was never restarted went from 1,437 to 1,897 MiB, of the 2,048
that it may have. Its vertices grew by 18%, and its edges not at all.

## Where it went

We used two instruments. A *census* listed each of a worker's arrays and glibc's totals every 4 s, in a
soak of five minutes on the standard rig, in which three peers were killed. A *replay* put one partition
through hours of the base stream at 200,000 updates a second, at a twentieth of the size and with no
cluster. Its figures are scaled up again. Every four minutes it published nothing for 15 s, as in a recovery.

| | MiB in the hour | from | ends at |
|---|---|---|---|
| `sources`: lists in blocks too large, and the blocks that they left | 92 | replay | over 140, after hours |
| the two pools of targets, likewise | 74 | replay | about 80 |
| `sources`: copies of the lists that change during a recovery | 81 | replay; 66 in the census | a second copy of the short lists |
| the undo area, when a recovery's window changes every mirror | 78 | census | 78: a row for each mirror |
| pages of the heap that are touched for the first time | 30 to 100 | census, and `smaps` in another soak | not known |
| more vertices and mirrors | about 65 | worked out from the census | |
| in all | 420 to 490 | | |

So nothing leaks, and the step at a recovery is three things. Readers keep their view until the worker
has caught up, so every list that loses an arc meanwhile is copied, and every row that changes is set
aside. A first outage, of 7 s, took 32 and 64 MiB for those. A second, of 12 s, took 34 and 14 more, and
a third took nothing. The rest came seconds later, with the next snapshot: its copy of the graph, 130 MiB,
fell on other pages of the heap than before. Presumably something small had settled in its old place.

## What we changed

A list that readers hold is copied at its first removal in each window. The copy had the size of the
original. It now gets the smallest block that fits, which costs nothing. Nobody reads the targets, so
they are never copied, and for them we moved the line below which a short list halves its block.

| halves below: short, hashed | copies fit | the three pools after an hour, MiB | lists that move each second |
|---|---|---|---|
| 3/16, 3/16, as it was | no | 513 | 24,100 |
| 3/16, 3/16 | yes | 411 | 24,300 |
| **3/8, 3/16** | **yes** | **379** | 26,900 |
| 3/8, 5/16 | yes | 375 | 26,900 |
| 1/2, 5/16 | yes | 370 | 27,500 |

Halving hash tables sooner gains 4 MiB, and changes which vertices are hubs. At 1/2, a list can move at
every other change.

| the three pools, with no vertices arriving, at minute | 0 | 5 | 12 | 30 | 60 | 120 | 240 |
|---|---|---|---|---|---|---|---|
| before | 266 | 379 | 421 | 469 | 517 | 555 | 574 |
| now | 266 | 360 | 369 | 375 | 381 | 385 | 388 |

It costs no time that we can see. With both versions running at once on the same crowded cores,
`benchmarks/dataflow.py --shares 4 --rate 200000 --window 0.7` spent 34 to 45 ms of a window on the graph
before, and 36 to 42 now: less in four pairs of six, of `steady` and `flash-sale`. In a replay at a quarter
of the size, aged for ten minutes, a second of the stream took 5.9 and 5.4 ms before, and 5.6 and 5.4 now.

We projected 1,760 MiB for that worker after the hour, and then measured **1,804** (`a2331df`). The old
code had given 1,897 and, in a repeat, 1,857. Some 250 of it is room that the first long
recoveries take and later ones reuse, so a run with no fault does not show what a worker needs.

## What we did not keep

- **Pages of its own for a snapshot's copy** (`e2435d4`), so that it cannot wander. But a recovery's
  temporary arrays had been borrowing those pages, and now needed others. Outside their columns, four
  workers held 538 to 545 MiB after the first recovery, and 615 to 630 after the third. With the change,
  counting those pages, it was about 575, and 636 to 652. That run was short of cores and its recoveries
  were longer, so the design may be no worse. It showed no gain.
- **Giving the undo area back** after a recovery. Touching 80 MiB again took 107 and 167 ms when it had been
  given back some seconds before, against 10 ms when it was kept. Each recovery would pay that, and the peak,
  which is what a machine must have room for, would be the same. So we did not build it, nor the compaction
  that giving back the copied lists would need.
- **Reusing free blocks for other sizes.** Without recoveries, free blocks are now 23 MiB of the three
  pools, down from 61. That is too little for splitting and joining them.

Not tried: blocks of 3 × 2^k cells, and keeping the last layer's aggregators and outputs by hub instead of by
vertex. Those take 93 MiB for 300,000 vertices, of which 3,500 are hubs.

## Wrong guesses

- We took shrinking sooner to cost copies. For the largest pool the copies were being made already.
- We suspected the exchange, the feed and `Changes` of buffers that only grow. With all else that is
  in use in the heap, they gained under 20 MiB.
- We began with three workers, to save cores. There the undo area is at its full size from the start, and a
  recovery took only 47 MiB.
