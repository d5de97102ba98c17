# The large rig

**The problem.** One machine is to hold 1,000 shares in 112 GiB, which leaves 5 cores and 4 GiB for the load. The benchmark could not run there.
Each share's writer kept its 6M edges (76 MB, so 76 GB in all), every client was a process, the graph went through 100 GB of Parquet,
and both oracles held every edge. The disk has room for one snapshot of 45 GB, and a cluster keeps three copies of two.

Every timing here is **rough**: it is from 5 cores of a 32-core Zen 5 on which seven other jobs ran, at `d1caf2ee` or just before, once each.
No run has been made at full size, since the worker does not fit yet.

## A graph that nobody stores

Three parties need it in different orders. A writer needs an edge that exists. The oracle needs all edges of a buyer. `purge` needs all edges of a listing.

| option | |
|---|---|
| Draw each buyer's edges from a hash of the buyer | not built: a listing's edges then take a pass over the graph, and degrees are only exact on average |
| Number the edges by listing, and permute the numbers onto buyers | not built: every buyer has exactly 24 edges, which would flatter any storage. A permutation over 256 cells for each buyer gives nearly the right spread, but the oracle then inverts 64B cells |
| **Number the edges by listing, and deal each run of C numbers among C chunks of buyers** | both directions are direct, and buyers' degrees have a variance of 24.2, where Poisson's is 24 |

An edge takes 24 to 28 ns, with one `pow` to invert the Zipf mass. That needed a mass that can be inverted, so the largest listing
of 8 shares went from 580,176 edges to 582,365. A seed does not give the graph that it gave before.

Removals walk one random order of the loaded edges, of which each writer has a part, and then go round again through what they added.
So an edge's life is no longer geometric, and a vertex that arrives keeps its one edge and gains no more. Crowds are queues of edge numbers.

The loader does not get the oracle's chunks. One of those has only 30,000 buyers, which would give a loader a locality that no user's files have.
It gets slices of the random order: 120 of the 12,000 took 7.9 s of CPU, so the whole graph is **projected at 33 s on 24 cores**.

As a check on the stream, a window of `steady` at 16 shares gathers 3.5M rows in the engine, and 3M in the yardstick, whose generator is another.

## A purge without a search

The standard rig's `purge` searches a listing's edges for the holders of its maxima. At full size it would search 41,000 lists a second, drawn by popularity.

| option | |
|---|---|
| Add an edge from an extreme buyer, and remove it later | not built: it never drains runners-up, which is what the new storage must be tested on |
| Two groups of lanes take turns: one's holders leave while the other's return | not built: a buyer who is high in both groups blocks a celebrity's maximum after about 8% of a turn, by arithmetic |
| **Sweep the buyers in falling order of their highest feature** | over 97% of removals take a holder, by the same test as the search |

A sweep runs out: at 1M updates/s the standard rig's graph would last under two minutes. So the standard rig and fleets keep the search, and the lab has both.
Each writer sweeps its own chunks, so the order across writers is only approximate; the test has one writer. Preparing takes 2.3 s for each writer,
and the plans take about 1.3 GB at full size, by arithmetic. That is the one case in which writers store edges.

## What the load costs

One process of each kind at full size: 25 writers of 300 updates, or a sixth of the reads, which is 13,600 requests a second. Two thirds of those are fraud checks of 1 to 8 ids.
The rig has four and six such processes. "Alone" is with a client that answers at once. The real one talked to a cluster with an empty graph.

| cores for one process | writes, alone | with the client | reads, alone | with the client |
|---|---|---|---|---|
| as on the standard rig | 1.45 | 0.88 | 0.37 | 1.11 |
| readers sleep at least 2 ms | | | | 0.73 |
| no thread for each writer; one highest position in place of a table by vertex; compiled ids | 0.28 | 0.84 to 0.96 | 0.24 | 0.76 |
| no copies of answers; only the parties that are needed are filtered; freed memory is kept | | | 0.20 | 0.61 |
| 5 or 25 writers share a client | | 0.67, 0.79 | | |

The first row's 1.45 was 25 threads fighting for the GIL. We guessed that sharing a client would halve a write's cost. It gained too little to be worth making 100 writers look like four.

All ten processes together, alone, on 5 cores, for 90 s of `flash-sale`: **every batch and request was made, on 3.0 cores and 1.7 GiB** (proportional set size, near the end).
They were sent 6 to 10 ms late at p99. The records of reads grow by 0.4 GB in 90 s.

**The client does not fit beside it.** It adds about 30 µs to a read and 400 µs to a write, which is 2.5 and 2.2 cores: **7 to 8 in all, projected**, where the rig has 5.
Either the client gets cheaper, or a full-size run needs `--load-cores 8`, and says so. Making a batch in one kernel, in place of about 60 NumPy calls (140 to 210 µs), could save up to 0.7 cores more. It was not tried.

## The oracle

The fleet's [oracle in slices](an-oracle-in-slices.md) already went through the buyers in blocks. Now it makes each block from the seed, and applies that block's updates,
so one machine can be the only slice. It replaced the fleet's slices that held their edges. The oracle that holds the graph stays for up to 16 shares: it checks every vertex, and a soak's hours of updates would not fit as a list.

At 1,000 shares, with 16M updates applied, for 10,000 vertices and all the celebrities and top listings:

| | measured | projected for 180 s and nine positions, on 32 cores |
|---|---|---|
| the listings' features | 2.4 s, 3.4 GiB | the same |
| making the updates again | 5.2 s of CPU | 90 s of CPU, in a process for each core |
| sorting them by chunk | 3.4 s on one thread | 60 s, and 4.8 GB |
| one position | 902 s of CPU; the peak was 4.8 GiB | 28 s each, if 32 threads scale, which was not tried |

That is about 6 minutes and 10 GiB, plus the makers' processes. A position makes the graph twice: once for the sampled buyers' edges, and once for the hubs. The first could filter before it builds.

## Snapshots

The lab's store is a small S3 endpoint, since a bucket is the only storage that a cluster takes from outside. It hashes each blob's parts in order, and keeps only the first blob, which the worker starts from.
Its first run at 32 shares reported a corrupt snapshot. The product had just begun to encrypt blobs, and the store's own test used no key. It now takes the key from the log.
At first a run had to finish a snapshot. At 16 shares on 3 cores none finished in 40 s, so the condition is what the benchmark asks: one is being saved.

## First runs

A worker of 3 cores, the log on one more, and the load on one. No answer was wrong, and the largest error was 1.7e-6.

| run | median window, ms | rows gathered in the mean window | ack p99, ms | read p99, ms | MiB a share | loading, s | rows checked, in s | missed |
|---|---|---|---|---|---|---|---|---|
| `steady`, 2 shares, 12 s | 7 | | 208 | 9.9 | 592 | 12 | 11,936 in 6 | |
| `flash-sale`, 8, TLS, 35 s | 18 | 0.30M | 23 | 12.8 | 412 | 32 | 18,691 in 17 | |
| `purge`, 8, 20 s | 19 | 0.45M | 27 | 13.4 | 417 | 25 | 21,233 in 18 | |
| `celebrity`, 8, real stores, 15 s | 247 | 34M | 43 | 18.0 | 407 | 20 | 25,541 in 17 | no snapshot finished |
| `steady`, 16, 40 s | 109 | 3.0M | 32 | 18.4 | 387 | 59 | 35,583 in 35 | no snapshot finished |
| `steady`, 32, five celebrities at once, 40 s | 275 | 8.7M | 208 | 48.3 | 378 | 121 | 66,433 in 61 | a lag of 2.65 s, 2,282 stale reads, and read p99; the load was late |

At 16 shares on 5 cores, `windows steady` had a median of 77 ms, and `yardstick 16` of 11.0 ms.

`benchmarks/dataflow.py`, with its form for several workers over capped links, and `benchmarks/ageing.py` were last at `7adf3aaf`.
