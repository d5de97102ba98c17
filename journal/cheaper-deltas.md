# Cheaper deltas

## The problem

With [aggregators by use](state-by-use.md), finding and applying deltas was a third of a window of `steady`, and half of a celebrity's. A delta took about 115 ns of a thread.
On paper it moves six cache lines, which is 3.4 ns of the whole machine, or 70 to 110 ns of each of 20 to 32 threads if none comes from a cache.

## What each change gained

The machine was busy, and the same code's times varied twofold. So variants took turns window by window in one process, unless it says otherwise. That was 150 shares on 8 cores, in ns of a thread for each delta.

| | queueing | applying |
|---|---|---|
| **Pairs.** The sender's old and new rows are copied side by side when it is queued. `perf` had half of applying on the one prefetch of the new row. These are two runs, scaled by their time for folding | 39 to 43 | 63 to 39 |
| **Flat loops and constant sizes.** Cells are copied 16 at a time and sifted in one loop. The smallest shape is compiled apart for both halves of a delta. A cached vertex's slot is not checked against its number if it is the only match. Medians of 11 turns; not timed apart | 97 to 77 | 79 to 67 |

On 20 cores the second row gained less: a celebrity's deltas at 64 shares took 88 ms before and 84 after, in one run each.

The loader already gave hubs the lowest numbers. It now does so in four tiers, down to about 128 arcs, so that the rows and bits that most arcs lead to are on fewer pages. That was not timed, since it should matter only beyond the sizes that we could load.

## What failed

| | queueing | applying |
|---|---|---|
| **2 MiB of pairs for each core, as chosen** | 45 | 48 |
| 256 KiB, so that a pass would stay in the shared cache | 53 | 53 |
| 512 KiB | 52 | 51 |
| 4 MiB | 44 | 43 |

Other jobs were using that cache, so a quiet machine might say otherwise.

**Non-temporal prefetches** for gathers should leave the page tables in the cache. In C on 32 threads they gained 14% over 16 GB and 23% over 4 GB. In the engine they gained 10% in one set of turns and nothing in the next.
They might harm graphs that fit in the cache, so they are not used. They are worth a try at full size.

## Not built

- **Deltas of 8 bytes** would save under half a line of the six.
- **Pushing inside the kernel that computes a row** would save the second walk of its list. `perf` has about 7% of a celebrity's window waiting for that.
- **Numbering by exact degree.** Listings with under 40 arcs cannot be told from buyers, so only a further 9% of the arcs would lead to low numbers.

## What is left

At 64 shares on 20 cores, about 7 ms of a window's 37 to 45 are Python between 68 shared calls. Inside those calls, about 50 µs each seem to be Numba working out the arguments' types.
Those two together are most of what the yardstick takes for its whole window on 32 cores, so its ratio of 1.5 is out of reach without far fewer calls.
