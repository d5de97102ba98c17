# Runners-up, gates and bounds

## The problem

A delta touched eight cache lines of a hub's state: four of sums, the maxima, the counts, the list's
head, and the [bound of its segment](lost-maxima.md). The bound needed a hash, and was hardly ever in
the cache. The C yardstick touches three lines. Bounds also took 32 bytes for each cell of the
directories in each layer: 22 MB at 8 shares, so a projected 2.8 GB a layer at full size.

## Options

1. **Bounds alone**, as before (`fdf437c0`).
2. **Runners-up alone**, as in the yardstick (`502bd901`). Each lane keeps its three largest messages
   and a floor above all others. When all three have gone, the hub is scanned, on all threads.
3. **Both** (`0eb72dbe`). Only hubs of more than about 8,000 arcs have bounds, one for eight segments,
   so they take an eighth of the memory. A *gate* keeps nearly all deltas from both.

The gate is what lets the two combine. If only deltas above the floor raised bounds, then the bounds
would say nothing just when they are needed, which is when all above the floor have gone. So a large
hub's gate is lower: the mean of its pieces' floors, which a scan finds for free. By arithmetic, about
1% of its deltas pass. It is scanned again only when all above the gate have gone too.

## Numbers

8 shares, on one core of a busy Zen 5. The three ran as three processes that took turns, window by
window, on the same stream. Each cell has two seeds; a third was stopped to free the machine. Dense
passes were turned off, or the celebrity would have used none of the three. `steady` is the mean of
50 windows after 175 s of the stream, and `purge` of the 19 before its large seller begins to empty.

| | bounds alone | runners-up alone | **both** |
|---|---|---|---|
| `steady`: rows gathered for lost maxima, beside 1.34M others | 220k, 222k | 60k, 48k | **35k, 33k** |
| a celebrity's change: the same, beside 6.2M | 1.96M, 2.30M | 0.83M, 0.83M | **0.56M, 0.54M** |
| `purge`: the same, beside 1.3M | **0.43M, 0.41M** | 2.70M, 2.68M | 0.45M, 0.45M |
| `steady`: CPU of a window, ms | 64, 67 | 51, 52 | 50, 51 |
| a celebrity's change, a single window | 549, 662 | 552, 264 | 539, 244 |
| `purge` | 67, 63 | 72, 68 | 53, 50 |

The rows are exact. The first column's times also lack [the cheaper scans](cheaper-gathers.md), which
came in the same commit, so only the other two compare like with like. The celebrity's times are mostly
noise. All three have the layers as they were before [their redesign](windows-cost-what-they-change.md).

How many to keep was tried in the yardstick, at 4 shares after 240 s. These are all rows gathered.

| messages kept | `steady`, median | a celebrity | five at once |
|---|---|---|---|
| 2, its default | 0.74M | 3.79M | 13.6M |
| **3** | 0.69M | 3.22M | 12.0M |
| 4 | 0.69M | 3.06M | 11.1M |

## The choice

Both. It is best or nearly best on each workload. Its price is 256 more bytes for a hub in each layer,
of which the sums give back 128, and a repair that is harder to read.

- **A delta has two halves.** In the yardstick a third kept message made a celebrity's deltas take 32 ms
  in place of 20, probably since it does not prefetch the lines that it seldom needs. Here the first
  half only starts fetching them, and the second runs up to 256 deltas later.
- **Sums carry only when they must.** The low word has 62 bits, and not 32. The carries lie apart, and
  are not written while they are zero. Equal sums still have equal bits, and embeddings did not change.
- **A repair gets finer.** It reads the regions with the four highest bounds of each lost lane. If those
  were stale, it tries again with 4 pieces, then 16, and at last scans. So it takes more threads just
  when there is more to do.

## Not built

- **One record for a hub's sums and gates.** In a small C program, three adjacent lines at random places
  in 700 MB took 7.5 to 8.3 ns, and two and one apart took 9.2 to 11.2. In 150 MB they were equal. Hubs
  are skewed, so less than 2 to 3 ns a delta is to be had, and audits and partials would need strided views.

## A wrong guess

We thought that lost maxima were why we gathered more than the yardstick. They were a seventh of a window's
gathers. The rest are the first layer's short lists, which the yardstick gathers too unless it keeps
aggregators from 64 arcs on.
