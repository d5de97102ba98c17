# A copy comes back in one pass

**The problem.** A worker of 200 shares took 66 to 111 s to restart, of which restoring was 35 to 57. All of Kestrelmart took 372 s to load on 21 cores.

- [The builder](building-in-bulk.md) read every edge twice, and each arc cost three cache misses and two atomic additions.
- While counting, only 11 of the 21 cores were busy, and while numbering vertices about 7. We put the first down to the interpreter's lock, with slices of 65,536 edges. The second took one chunk at a time.
- A restore read its file four times: to find the pieces, for the names, to count and to place. Each pass dropped the page cache.

## Sorting arcs by list

| option | |
|---|---|
| Buckets of records of 6 bytes, sorted at the end | Not built. The peak is 1.4 times the lists. A dense graph that fits its worker could then never restart. |
| Each thread sorts and compresses runs of its own | Not built. Its runs are sparse, so they take over 5 bytes an arc, and two levels of sorting. |
| **All threads deal arcs to 2,000 buckets. At three arcs for each vertex, that wave is sorted into runs of 4.33 bytes an arc** | Chosen. No atomic operation, one reading, and about the same peak as before. |

Buckets interleave the numbers, since hubs have the lowest, and each belongs to one allocator.

These are single runs at 32 shares, on 4 cores of a crowded Zen 5, in ns of CPU for an edge. The file was in the page cache. Page faults are 20 to 55 ns of each, and vary.

| | from the seed | restoring | peak of each, MiB |
|---|---|---|---|
| before | 412 | 213 | 2,888 and 3,121 |
| one reading | 220, 228 | 143, 106 | 3,006 and 3,247 |
| a loop of its own for plain arcs | | 115, of which 56 were faults | |
| 1,000 buckets in place of 4,000 | | 95, of which 42. We took 2,000, for the sake of the sort at full size | |
| one pass over the file, and no renumbering where the numbers are the same; at 64 shares | 264, 290 | 79 | 5,594 and 5,726 |

At 64 shares, the calling thread worked alone for 0.9 s of a load and 0.4 s of a restore. So the full graph is **projected at about 100 s** on 21 cores, from 372.

## One pass over a snapshot

A lone worker finds the summary from the end of the file, and numbers vertices as their names come. A save always names a vertex before it uses it. A snapshot that a rollout has rewritten does not,
which we first overlooked. So a piece that lacks a name is read again at the end, with all changes that follow it.

Damage beyond the first 96 MB is then found only while restoring, and the worker starts over. At first it would have done so for ever, where it used to wait and report that it cannot load.
So it leaves an empty file in its cache folder until its first window. If that file is there already, or cannot be made, it looks through the snapshot first, as before.

## The real paths

One run each of 24 shares in Parquet files, on 4 crowded cores with the log, and with no traffic:

| s | before | after |
|---|---|---|
| `up --graph`, from the first row until it serves | 87 | 45; 56 and 59 under a profiler |
| from a kill until a fresh read | 30.5 | 14.3 |
| of that: restoring | 22.3 | 6.7 |
| the first window | 3.2 | 3.6 |

## What stands in the way

- **The first window is unchanged,** at 60 ns for an edge. 61% is gathers, and 28% finds the neighbours of hubs and of cached vertices.
- **Look-ups are 36% of a load:** 35 ns each, in an index of 40M ids. More prefetching, shorter steps and a pipeline gave 32 to 36.
- `up --graph` reads its files twice, since undirected relations and the clock need all rows first. It then builds, saves and restores.

## Taking reads only once warm

A copy that returns is fresh as soon as it has nearly caught up. But its last layer's cache knows nothing of its slice, and only reads can teach it. Probation in the client lasts at most 8 s, and a new client has none.

So the worker flags its answers as *warming*, until it has been fresh for as long as its first window took, or 20 s. Clients use it only if the others are down, stale, slow or overloaded.
Meanwhile each sends it copies of its slice's reads, one at a time, and drops the answers. Nominating vertices by degree would need no client, but reads do not go by degree.

**Its gain has not been measured.** Two copies and their load overloaded our 4 cores before any fault mattered.
