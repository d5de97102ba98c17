# Building a partition in bulk

The two readings below have since been [replaced by one](coming-back-in-one-pass.md).

## The problem

Kestrelmart is to be served 10 minutes after its first edge is read, by a worker that fills the machine. Three things stood in the way.

- The loader wrote 48 bytes of scratch for each edge, sorted the arcs by a key that ended at 537M vertices, and held the whole image twice. By its measured rate it needed 440 GiB and 288 GB of disk.
- A restore added arcs as a window does. So every list moved through each size of block, and one thread filled each giant.
- The lab's `windows` applied the edges as updates, took an image, and restored that: 111 to 113 s for 64 shares on 32 cores, with a peak of 267 MiB a share.

**The roofline.** An edge needs two look-ups and two counts in the first reading, and two look-ups, two cursors and two cells in the second. With two lines for a look-up that is 14 cache misses.
At about 10 ns for a prefetched miss, that is 140 ns of one core, or 35 s for 6B edges on 24 cores, before the source's own cost. The limit of 10 minutes allows 2,400 ns. So simple code would do, if all of it is parallel.

## How arcs get into their lists

| option | |
|---|---|
| Count, allocate the final blocks, and place each arc straight into its block | Not built. A hub's leaves cannot be sized until its degree is known, so it needs a third reading, or slack in every leaf |
| Read once, into buckets by range of numbers, and sort each bucket | Not built. An arc takes 6 bytes in a bucket and 4.3 in a list, which is 20 GB more at full size, on paper |
| Threads own vertices, and pass arcs to each other | Not built. It needs a barrier for each slice, and the source's threads could not call it freely |
| **Count, stage the arcs list after list, then make each block once and give the staging back** | Chosen. Counts and cursors are atomic, so any thread may bring any arc. Hubs, wide cells and crowded leaves are dealt with in one place, by one thread for each list |

The staging array is as large as the lists, but the two overlap by only a 64th of it, or by one giant.
Two details were designed in and not measured apart. A run of arcs into one list takes one atomic addition, since a snapshot has its edges list by list. And cursors are taken for 512 arcs before any cell is written, because an atomic addition waits for earlier stores.

Copies of an edge count as separate cells until their leaf is made. So a file with over 400M rows at one vertex is refused even if they are all copies of one edge, which the sort would have merged.

## Numbering

No vertex may be added while threads count, since a small column moves when it grows. A lock around `add_vertices` would have been taken by tasks of the pool that `add_vertices` itself uses.
So edges with an unknown end wait, 2M at most, and are then numbered together. If the vertices' files name every vertex, nothing waits.

For a lone worker, one chunk in 64 is read first, and the ids that occur four times there get the lowest numbers, in scrambled order. Sorting them by degree would have put all five celebrities into one thread's run of 64 numbers.
Exact degrees would need the vertices to be numbered again after the first reading. A graph of under 33 chunks is not sampled. **What this gains a window has not been measured.**

## Where the loader's rows wait

| option for a whole copy | |
|---|---|
| A scratch file of 18 bytes an edge | 130 GB at full size, with the features. Kept for text, for huge row groups, and for several workers |
| The builder's threads read the files themselves | Not built. The cap on what a file may expand to is a limit on the whole process, so it cannot hold beside a growing graph. And loaders with files of their own would need a second path |
| **Loaders check their files under that cap, and read them again whenever the builder asks** | Chosen. No scratch, one path for one machine and for many, and parsing is spread over several interpreters. A digest of each piece's rows catches a file that has changed |

The price is that edges cross the network twice: 72 bytes an edge for several workers, where it was 48.
A load for one worker no longer splits giants. That gained it nothing, and put it on the slower path of graphs with mirrors.

## The large rig

Its disk cannot hold the first snapshot beside the log. The lab's store could have made the snapshot's pieces from the seed, but would then have to know the format, its checksums and its encryption.
So the cluster is loaded empty, and the lab starts the product's worker with one function wrapped: a start at position 0 is built from the seed. The engine knows only `Start`.
The price is that until the worker's first save, the catalogue's snapshot is not the graph. `--real-stores` goes through the loaders and a real snapshot.

## Numbers

All are single runs on 5 cores of a Zen 5 on which seven other jobs ran. Old and new were not timed alternately.

`windows` loaded 16 shares in 17.1 s, with the first window. At 32 shares:

| | s | CPU, ns an edge | resident afterwards, MiB |
|---|---|---|---|
| finding hubs | 0.3 | 3 | 381 |
| vertices and features | 1.5 | 23 | 1,169 |
| making edges, and counting | 5.0 | 124 | 1,247 |
| making edges, and placing | 9.0 | 229 | 2,805 |
| making blocks and leaves | 1.5 | 24 | 2,673, after a peak of 2,949 |

That is 400 ns an edge, of which about 115 are the lab's generator, so the builder is at twice its roofline.
`claim_memory` and the first window then took the peak from 92 to 138 MiB a share, mostly for undo logs that were touched in advance.

At 128 shares, a little later and on a fully loaded machine, loading took 441 ns of CPU for an edge, and the first window 44. The peak was 84 MiB a share while loading, and 106 after that window.
At 1,000 shares the generator takes 92 ns for each reading of an edge, where it took 58. So the full size is **projected at 140 s on 24 cores**, if all of it scales. Numbering the vertices is partly serial, so expect more.

`up --graph` of 20 shares in Parquet files served after 40 s. The building loader's peak was 2,372 MiB, and the worker's 2,806. Each of the four other loaders took 500 to 620.
A backup of that cluster took 24 s and 847 MiB, on one writing thread, with files twice as large as now.

## The first run at full size

On a Zen 3 it loaded, with 105 GiB in use on the machine, but took 577 s, and 57 more for the first window: about 190 s to count and 270 to place. That is four times the projection from the Zen 5, and misses the 10 minutes.
We do not know how much of that is the machine, the larger tables, or poor scaling.

The generator's random order mispredicted a branch about once for each edge. Without that it takes 57 ns an edge at full size, against 110 just before on the same busy Zen 5, and gives the same edges. That is the lab's cost, and no gain for users.

`status` also said that the worker had hung. The dataflow's thread only waits while other threads read, and runs no round. Now a rise in the fraction that is restored counts as a sign of life.
