# Shrinking the caches at the memory's limit

## The problem

At 92% of its memory a worker saved a fifth as much, and nothing said why. Evicting a vertex freed no memory, so a cache that was too large began anew, empty.
Its size went down in eighths, rounded down, and grew again only with 2% of the limit to spare. So a worker at 91% or more often had no cache at all.

## What each part of a cache is worth

One process with 64 shares and two threads. A window has 75,000 updates, and the reads of its half second follow it. The caches were shrunk from one row to the next.
This is one run on a very busy machine, so trust the gathers more than the times. Each figure is the median of five windows.

| of the full size | MiB | resident, MiB | gathers in a window | its CPU time, ms | a read, ns for each id |
|---|---|---|---|---|---|
| all | 422 | 7,348 | 10.7M | 574 | 412 |
| 75% | 316 | 7,270 | 12.0M | 577 | 568 |
| 50% | 211 | 7,178 | 14.4M | 529 | 502 |
| 35% | 147 | 7,127 | 16.1M | 581 | 568 |
| 25% | 105 | 7,089 | 18.4M | 589 | 655 |
| 12.5% | 52 | 7,048 | 24.6M | 692 | 876 |
| none | 0 | 6,961 | 49.7M | 880 | 1,614 |

So the first quarter, 1% of the worker's limit, saves four fifths of the gathers that the whole does. The cliff is in having none.

## The design

- The entries with the least *credit* go. That is the measure by which a full cache already displaces: twice the list's length, less its deltas since it was last used.
- The entries in the highest slots move to the freed ones, and are scanned there. Once readers have been shown that, the columns' tails go back to the system.
- A step sheds a sixteenth of a cache, before one window. It took 100 to 200 ms in the run above.
- Sizes go in 32 steps, and grow again with 0.5% of the limit to spare. Whole caches leave the graph 2% of the limit, as before, and the smallest leave 1%.

## In a cluster

The large rig's graph at 64 shares, on a worker of two cores, was offered 400,000 updates and 600,000 ids a second from its start. The figures are of the 16th to the 36th second.
Each row is one run, on cores that other programs also used, and with the new shares of CPU time, whose part in the gain is unknown. The answers were not checked, and the old code was not run beside it.

| limit, MiB | fullness | caches at the end | updates saved a second | of the first row's | ids read a second |
|---|---|---|---|---|---|
| 16,000 | 57% | whole | 186,879 | | 601,223 |
| 9,750 | 92.8% | 66% | 163,792 | 88% | 597,895 |
| 9,750 | 93.2% | 69% | 179,851 | 96% | 602,186 |
| 9,300 | 94.1% | none | 82,581 | **44%** | 341,054 |

So a slope has replaced the cliff, but from 94% on there are no caches, and the worker does under half as much. In the last run it touched 95% while the caches were shrinking.
With the lower limits, some writes were refused for lack of room, and not only for the lag.

## Options that were not built

| | why not |
|---|---|
| A new cache with the best entries of the old | Each step would scan all that stay, and hold both for a moment. |
| Copying a moved entry's state, in place of a scan | Cheaper, but every kind of aggregator would need one more operation. |
| Letting caches use the reserve for old rows | It would keep them whole. But a dear window would then have to give up the readers' view. |

## Limits

- A cache's index and links shrink only when it has no entry left. Under `ulimit -v` that holds for its columns too.
- Both layers get the same fraction. The table suggests that the last layer should get more.
