# Chores that stop nobody

## The problem

At 931 workers the runs failed on pauses, and not on the rate ([the runs](runs/many-machines.md#why-it-does-not-hold)). Each
round waits for the slowest worker, so one worker's pause is everybody's. We wanted no chore to add
more than about 100 ms to a window, at either of Kestrelmart's two sizes.

`micro.pauses` (in commit `61a93650`) times each chore on one worker without its peers. The *small* one has one core
and 9.7M vertices and mirrors. The *large* one has eight cores and 62M. Each column is one run, on a
busy machine, where an ordinary window varied by a third. Figures are the longest seen, in ms. Where a
chore is inside a window, they are the excess over the median window: about 100 and 330 ms.

| | small, before | after | large, before | after |
|---|---|---|---|---|
| the first window | 234 | 32 | 266 | **228** |
| an audit, without its waits | 18 | 26 | 347 | 64 |
| its own rounds, in a grid with split vertices | 8 | 0 | 8 | 0 |
| `graphtide verify` | 1,073 | 54, 61 times | 6,225 | **125**, 61 times |
| a snapshot: all at once, or the longest slice | 33 | 9 | 495 | **153**; the median is 18 |
| the window after a snapshot is begun | | 52 | | 89 |
| a dump | 122 | **198** | 378 | **875**; 103 in another run |
| splitting a hub | 504 | 88 | 3,775 | 119 |
| taking one off the list | | 7 | | 166; the median is 95 |
| the index grows | 1,161 | 5, 62 times | 9,110 | 30, 396 times |
| a list of 196,609 entries doubles | | 2 | | 16 |

"Before" is the engine of `35c7ada`. We did not change these: statistics take 1 ms, columns and the
lists' pool grow in reserved address space, and a sweep looks at a sixty-fourth of the numbers.

## Audits

At 931 an audit stopped the replica for half a second, and we had blamed its work. But with the code
of that run, the work takes 15 to 19 ms. The rest must have been its eight rounds.

| way | verdict |
|---|---|
| narrower stripes | It would have saved a part of 19 ms. |
| send the checks with a window's own rows | The rows are changing then, so there is nothing fixed to compare. |
| **send them with the agreement that opens the next window** | Chosen. Nothing has changed yet, and all the checks share its two rounds. |

The price: a wrong mirror or partial is found after the worker has announced that it trusts its state.
So the repair begins one window later. What a worker finds by itself is announced at once, as before.

`verify` now marks one stripe after another, of 5,000 vertices for each core. So it takes longer.

### At Kestrelmart's size

With 125 workers of 8 shares, at a quarter of the updates, eight of the eleven spells of stale reads in 200 s came at an audit. Each added
up to 1.3 s to the lag. "Narrower stripes" had been judged on workers with a sixth of the mirrors. There were three costs:

| cost | how we knew | now |
|---|---|---|
| The window ended at the mark, so whatever came after it waited for one more, of 0.57 s. | From the code. Only dense windows were spared that, and these were not dense. | A window is cut short only if there is another replica to compare digests with. |
| Finding the stripe looked at all 62M numbers, and marked it in 62 MB of fresh memory. | On one such partition that was 135 of the audit's 172 ms of CPU. On the fleet the audit took 400 ms of CPU. | Runs of mirrors are skipped 512 at a time, and the stripe is listed directly: 15 of 44 ms. |
| Each worker is sent a stripe of its mirrors, whole, for both layers. | On paper 470,000 rows, which is more bytes than a window had. That round took 190 ms of CPU, where the mean was 15. | Across machines a stripe is one of 1,024, every 5 s, and was one of 256 every 20 s. All are still covered in 85 minutes. |

Together, on that one partition and six cores, a worker's own part went from 46 ms to 11. **The fleet has not been run again.** With two replicas, windows
are now cut short four times as often. Runs are skipped only where numbers come from a snapshot: vertices that arrive later are mixed with their mirrors.

We did not send only each row's check of 16 bits, which would have saved nine tenths of those bytes: an audit is there for what that check misses.

## Snapshots

| way | verdict |
|---|---|
| a thread copies the published lists | Only short lists are copied on write. Hubs change in place. |
| copy at different positions, and save the changes too | A new format, which resizing and backups would have to read. |
| **copy in slices, and copy a vertex out of turn just before it changes** | Chosen. The image is of one position, as ever. |

The driver copies for 30 ms after each window. No number is released meanwhile.

Our first version gave each vertex its final place in the image. The hubs that the first window touched
were scattered over all of it, so that window touched 700 MiB of fresh pages. Vertices are now written
in the order in which they are copied, and it touches 62 MiB.

The simulator found one bug: a vertex that was split during the copy looked dead, and lost its row.

A dense window touches nearly every hub, so there most of the copying still falls in one window.

## Dumps: a miss

Nearly every embedding changes in each window, so copying before a change would copy everything.
Keeping the old rows for several windows would take about 300 MB more in each at the large size, by
our estimate. So a dump is folded from the published view by threads of the lowest priority, during
the rest and the next window, which waits for it only before it publishes.

That hides a dump as far as the worker is idle, and no further. The benchmark's worker never waits for
a peer, and shares its cores with other programs, so it gained nothing there, and at times lost. The fleet's
machines were idle for 60% of the time. We have not measured a dump on them.

## The index

Copying ids in the order of their numbers would write all over the new table, and touch its 2 GiB in
the first slice. But an id's cell rises with its hash in a table of any size. So the old table is copied
in the order of its cells, 2^18 of them whenever ids are added, and each slice touches 8 MiB.

## Splitting

To find a hub's arcs, its owner searched every list, since a snapshot has them only at the other end.
Only restoring needs that. [Taking a vertex off the list](undoing-a-vertex-cut.md) has its own entry.

## What is still not bounded

- **A giant's list doubles at once**: 38 to 208 ms at 3M entries, and 145 to 842 ms at 12M. With more than 16
  workers a list is split long before that. With fewer it is not, until 16M.
- **Listing a vertex takes one exchange** that waits for everyone, and taking some off takes five.

## The stalls on the first writes at 931 workers

They lasted about 4 s, twice, in the first 15 s. Nothing finer was recorded, and we did not reproduce
them. We tested three causes with the code of that run, `936ee0d`.

| hypothesis | test | result |
|---|---|---|
| A kernel was compiled late, since the warm-up ran one worker and no audit. | From an empty cache: 36 simulated workers in a grid, and 18 real ones. | **Refuted.** Nothing was compiled after the warm-up. |
| The first audit, which the first write brings on, was dearer than later ones. | One worker of 931. | **Refuted** for its work: 15, 19 and 15 ms. Its rounds cost the same every time. |
| The first window touched fresh memory. | The same worker. | **True, and too small by itself.** It touched 50 MiB, the slots of the undo area, and no later window touched any. |

Those 50 MiB took 148 ms of system time soon after the machine had started, and nothing measurable
later. We think that the first were pages that the host had yet to provide.

**The rest is a guess.** The fleet's machines were virtual, on crowded hosts, and 98% full with their
page cache. A huge page is then found by reclaiming and compacting memory on the spot. The first window
would wait for the unluckiest of 931 machines, which had to be 25 times slower than ours. At 250
workers, with more memory free, the first and lightest run also lagged most of those that held: 1.9 s
against 1.1 s. We cannot say why there were two stalls. Connections that were idle until then are
another candidate, which one machine cannot test.

Workers now touch those pages before they serve. The first window touches 8 MiB at the small size, and
36 at the large, where it is still slower than later ones. A stall on a fleet would now show in the
[phases of its window](timing-windows.md).
