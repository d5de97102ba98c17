# From a window's batches to its changed lists

## The problem

At 64 shares a window has 48,000 updates. Routing, applying and publishing them took about 25 ms on 32 cores, where the yardstick's whole window takes 13 to 16.
The work is small: 84,000 arcs at about five fetches from memory each, which is half a millisecond on 32 cores. The rest was one thread: Python for each batch, NumPy over all records between kernels, and ranges too large to share.
Several steps also grew with the graph.

All figures here are from a machine that seven other jobs kept busy, and are single runs unless two are given. We have no quiet figure for 32 cores.

## What changed

| step | before | now |
|---|---|---|
| sizing a window, and joining its batches | Python for each batch, four times | for each cut; joined once; not counted if it is far below the intake |
| the checksums, and the test that records are in order | NumPy, and ranges of 131,072 | kernels, with ranges of 2,048 to 8,192 |
| setting features | a sort, to find each vertex's last, and three passes | one kernel, in which each thread takes its own vertices in order |
| changing and settling lists | every thread looked at every arc | arcs are scattered to their threads |
| listing a set of vertices | a byte for every vertex | a bitmap, of which only the blocks with members are read |
| the sweep | 1/64 of all numbers, and 8 for each removal | 32,768, and 8 for each list that became empty |
| a lone worker's count of edges | every head | a counter |
| the longest list, every 2 s | every hub's head | their degrees, on all threads, and the heads of a few |

We kept the records, their two checksums and the exchange, though a lone worker could do without. That is one code for all, and they take about 2 ms of the figures below.

| ms for 48,000 updates | 8 shares, 4 cores | 64 shares, 20 cores |
|---|---|---|
| sizing, routing and checking | 4.3 | 2.1 |
| looking up, and numbering new vertices | 1.3 | 1.1 |
| features | 0.5 | 0.3 |
| changing lists | 8.7 | 4.6 |
| finding the arcs into hubs, and classifying | 2.5 | 3.5 |
| settling | 2.9 | 1.2 |

The first column has 200 cuts, and shared its cores with two tests. The second has 25. Both are from before the hubs' steps got smaller ranges and read each flag once. **That misses our aim of 4 ms.**

The second column understates what 20 cores can do. We blamed skew and false sharing for it, and then timed each shard with the cycle counter. The largest shard had 1.13 times the mean, and most took 0.65 ms, or 135 ns an arc, as on one thread.
But only 10 to 12 of the 20 threads ever joined the call, and some took three times as long, so it took 2.8 ms.

| tried on the lists alone, ns an arc | changing | settling |
|---|---|---|
| one thread: fetching a list's two heads together | 165 | 33 |
| **apart**, since a profile had a quarter of its samples on the second | 148, 155 | 26, 28 |
| 20 threads: noting touched lists by atomics | 30, 23 | 6.6, 5.6 |
| **by plain stores**, since a shard has whole words | 26, 23 | 6.3, 5.8 |
| **and a cache line for each page's cells** | 26, 23 | 6.6, 5.9 |

The last two gained nothing that this machine could show. We kept them because they remove sharing, which a quiet machine with twice the threads at work should feel. The padding costs half a byte for each vertex.

## Busy vertices

`flash-sale` sends 40% of its updates to three vertices, which is 100,000 changes to each in a window at full size, or 13 ms of one thread. New vertices get neighbouring numbers, so one thread could get all three.
`purge` removes a vertex with 25M followers. With 200,000 that took 36 ms, nearly all on one thread, so it would have taken over 4 s.

| | |
|---|---|
| Each leaf of every hub belongs to a thread for good | A split moves arcs between threads while a hub is small, and the loader would have to know. Not built |
| Dropping a removed vertex's list at once | It helps only `purge`, and hubs and snapshots must still hear of each arc. Not built |
| **A sample finds the busy lists, and their segments are spread over the threads for one call** | Chosen |

Leaves are split only between rounds, and a thread ends its round when an addition meets a crowded leaf. They are merged only at the end.
A thread may now free a block that another's allocator made, so pages know their owner, and such a block goes back on a stack of that owner's.

On four cores the largest shard of `flash-sale` then has 1.03 times the mean, and that of `purge` 1.03. Spreading and balancing cost 0.4 ms each. We could not show a gain in time on four busy cores: the removal's changes took 27 ms against 31.

A list is not spread while it is short, or in a call that has a removal of an undirected kind for it, since that may take either of two arcs. A giant's removal still copies its entries on one thread, at 2.6 ns each.
