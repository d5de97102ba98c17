# The last layer of wide models: multiplying when read, differences, and the order of fetches

## The problem

For `sage-128` at 8 shares, a window of 50,000 updates and its 160,000 ids took 0.9.0 about 2,500 ms of CPU. The last layer and the reads were 1,530 of those:
494 to apply 3.0M deltas, 160 to queue them, 360 to compute 220,000 embeddings, 158 to scan vertices that had just been admitted to the cache, and 324 for reads. Only 99,000 distinct ids were read.

All figures are CPU times on four cores of a Zen 5 that eight other jobs kept busy, where one kernel's time varied twofold with their use of the memory.
So we trust counts, and variants that took turns in one process. Those are marked *by turns*.

## What each change gained

| change | before | after |
|---|---|---|
| **Publish aggregates, and update when read** | 360 ms of embeddings | 57 ms to publish. Reads rose by about 0.6 µs for each distinct kept vertex, or 30 ms |
| **One int32 difference for each sender,** and deltas sorted by receiver | 165 ns to apply a delta, and 53 to queue it | 70 to apply, 8 to subtract and 26 to queue, under a like load |
| **The cache's prices** (below) | 178,000 cached and 4.4M deltas; 124 ms of admissions | 133,000 and 3.3M; 25 ms, under half the load |
| Fetching differences into the first cache, by turns | 170 ms | 151 |
| Six rows share each load of the weights, with AVX-512, one run each | 690 ns for 256 x 128 | 620. Two multiplications of 512 bits in each cycle would take about 550 |
| **Folds fetch the same strip of 16 rows,** and not row after row, by turns | 137, 166 and 109 ns an arc, for 128 float32, 128 float64 and 64 float64 in two limbs | 76, 130 and 52. With AVX2, 175, 278 and 215 became 74, 155 and 127 |

None of them changes a bit. The stand-in takes none of these paths. Its reads took 16.4 ms before and 15.9 after, by turns, and its memory is the same.

## Which rows are published

| option | |
|---|---|
| The totals themselves in two buffers | The least traffic and memory: 2 KB a vertex. But scans, audits, partials and overlays all find totals by slot, and a split vertex has none of its own. Not built. |
| An undo log of totals | The same traffic as what we chose, and readers would have to check twice. Not built. |
| Aggregates as float32 | Today's memory, but other bits, and no room in the proof for tripled weights. Not built. |
| **The finished aggregates, as float64, in the embeddings' two buffers** | 3 KB a vertex, and one more pass over the totals. It serves maxima, counts and split vertices unchanged. |

Writing a float64 costs about as much as 64 multiplications, once a reader's fetch of it is counted. So a layer publishes aggregates if it has that many multiplications for each. The stand-in has 24.

At low rates windows are short, and most hubs outlast many. A remembered embedding therefore carries the version of its aggregates, and is stamped anew while that is the published one.

## The cache's prices

A delta now costs about one gather, and a window that touches a vertex about eight more. With the old prices, four gathers for a delta, long lists were evicted and admitted again all the time.

The larger waste was at the tail. A vertex that is read once in twelve windows paid for a fold, a scan, and two folds' worth of deltas before it left: three times what folding alone costs.
A wide row's fold now nominates it with a chance of its length over 512, and not over 64. On paper that bounds the waste to about a third. We tried no other value.

## Why the order of fetches matters

A bare loop fetches random rows of 512 bytes in 22 to 40 ns, but folds took over 100. The arithmetic alone takes 15. Our reading is that the page walks of successive rows did not overlap, since a hundred instructions lay between them. We did not confirm that with counters.
Fetching the same columns of successive rows puts a different page in each fetch. The old comment said the opposite, that consecutive lines come faster. Runs of 12 to 16 rows were a little better than runs of 4 or 36.

## What failed

- **Three rows at a time with AVX2** spill the registers: 1,950 ns. It is two again.
- **Touching each row's first line** well ahead, in a loop of its own, gained nothing.
- **The same order for differences** lost, by turns: 137 ms became 156 in blocks of 8, and 192 in blocks of 16.
- **Ordinary stores for differences,** with fetches half as far ahead, took 219 ms for 151. We did not time the two apart.
- **The first cache for the stand-in's deltas,** at 48 shares and by turns: 35.6 ms became 36.9, and queueing 44.5 became 45.2.

## What stands in the way

A window of 50,000 updates (30,000 for GCN) and its reads took this many ms of CPU, with the other levers of that day. Each is one run of `graphtide-lab windows`, right after the other, under a load that changed.

| | the start of 0.10.0 | now | the part | the goal |
|---|---|---|---|---|
| `sage-128` | 2,214 | 1,039 | 0.47 | a third |
| with tripled weights, so float64 rows | 2,847 | 1,829 | 0.64 | a third |
| with 5% of edits to popular items | 6,914 | 2,711 | 0.39 | a third |
| `sage-128-latest` | 1,058 | 657 | 0.62 | 0.4 |
| `gcn-64` | 6,507 | 3,070 | 0.47 | a third |

For `sage-128` about 5.5M rows of 512 bytes are still fetched at random: 3.2M differences, and 2.3M for the folds of reads. Caching more or less only trades one for the other.
These would cut a little more, by counting: private sums in the second cache for the 500 largest hubs (50 ms), queueing by vertex with one word (30 ms), and publishing from the kernel that applies (15 ms).
