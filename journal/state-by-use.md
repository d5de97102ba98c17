# Aggregators by use

## The problem

At 1,000 shares on 24 cores, half a second of the stream took 534 ms and a read 2,550 ns an id ([the run](runs/first-full-size.md)).
Only hubs kept aggregators. So a window folded 1.2M listings from 110M rows, and nearly half of all ids that were read were folded from 95 rows each.
There were about 4 MiB a share to spend.

## The roofline

A C loop that prefetches and reads random lines, on the Zen 5 while other jobs ran. The memory had huge pages. These are nanoseconds of wall time for each line.

| the array | 1 thread | 8 threads | 32 threads |
|---|---|---|---|
| 128 to 224 MB | 5.1 | 0.60 | 0.50 |
| about 1 GB | 5.8 | 0.82 | 0.67 |
| about 4 GB | 14 | 1.9 | 0.86 |
| 14 to 16 GB | 28 | 3.5 | 1.35 |

So the whole machine moves about one line in 0.55 ns, and a row among all 300M costs two or three lines. Probably the host maps the guest's memory in small pages, whose tables fall out of the cache.
By counting, a delta to a short list and its new output touch about 20 lines. So a gather saved is worth far more at full size than at 64 shares, where all of the following was measured.

## The design

Hubs are as they were. Besides them each layer has a *cache* of vertices with short lists. Those use the same aggregators, deltas and scans, in slots of their own.

| | |
|---|---|
| `graph/cached.py` | Who is cached. The index that maps ids to numbers is used again, from numbers to slots. Hubs list their cached neighbours. |
| `operators/nominees.py` | A fold nominates its vertex by chance, in proportion to its length. So evidence takes no memory for each vertex. |
| `operators/cache.py` | Admission, debts, rent and the budget. Its header has the rules. |
| `operators/delta_queues.py` | One walk of a changed row's list finds the deltas for both kinds. |

The budget is 9% of the arcs and rows, of which the last layer gets 46%: just enough for an eighth of Kestrelmart's listings. A cached vertex takes about 440 bytes, or 580 in the last layer.
A short list's gates are its floors, so those are one column. [Fewer hubs](last-layer-in-slices.md) pay for about 3 MiB a share of it.

## What it gained

64 shares on 20 cores, at raised priority on a busy machine, one run each. The reads are those of an eighth of the ids, on one thread, and include a call from Python for each request.
Both columns have the pairs of [cheaper deltas](cheaper-deltas.md). These runs' answers were not checked. Runs at 2 and 8 shares were, and were right.

| | no cache, hubs from 256 | caches of 8%, hubs from 2,048 |
|---|---|---|
| gathers in a window | 10.4M | 6.7M; with 9%, 6.3M |
| deltas | 1.9M | 1.4M |
| the median window | 39.6 ms | 41.9 ms |
| three celebrities' windows | 198, 168, 174 ms | 194, 174, 182 ms |
| a read, for each id | 653 ns | 260 ns; 320 to 375 at other times |
| resident | 7,690 MiB | 7,849; with 9%, 8,075 |

**At this size the window gains nothing.** The first layer's savings pay for the last layer's listings. At full size the gathers that go are the dear ones. By the table above that is about 120 ms of 534, which is a projection.

A read took 1,500 to 2,500 ns in the first half second, about 640 in the second, and 330 to 410 over the next nine seconds. After 10 s the last layer held four fifths of its slice's listings, and after 28 s 96%.

At 1M updates a second on 8 shares, in windows of 0.2 s, the last layer turned nearly everyone away, as it should. A window took 100 ms on 8 cores where 0.3.0's took 113, in one run each.

## Options that were not built

- **A column of slots by vertex for each layer.** The simplest, but 2.3 MiB a share.
- **A set-associative table,** where the place is the slot. It needs no free list and no clock, but takes all its memory at once, and cannot grow without being filled again.
- **No runners-up for short lists.** Three quarters more vertices would fit, but each new feature would lose maxima worth 14 gathers. On paper that is a draw.
- **Keeping only embeddings, until a neighbour changes.** A listing changes 3.5 times as often as it is read, so 22% of reads would hit.
- **Sorting gathers by address.** In C, batches of 131,072 over 18 GB went from 23 ns to 16 to 20, before paying for the sort.

## What went wrong

- The first version counted a neighbour that is a hub as two deltas, whatever the list's length. In a graph whose hubs are a quarter of everyone's neighbours, lists of 2,000 would never have been cached, in any layer.
- A worker with peers sent a cached vertex's row twice, once as computed and once in a streamed slice. The mirrors' check caught it.
- Keeping all of a window's arcs tripled the memory of removing a giant. Beyond two slices they are now sifted.
- That sifting looked new vertices up in sets that had no room for them yet, and crashed the worker. It was on the main branch for a quarter of an hour.
- Cached vertices first shared the hubs' set of *sources*, whose lists are searched when their rows change, and which only grows. About 70 buyers a second would be admitted by mistake at full size.
  So within hours all listings would have been sources, and each window would have walked nine times the arcs. Arithmetic found that, and no run. Each cache now has its own set, which a fruitless search shrinks.
- Admitting in every window cost a dozen calls, mostly to turn buyers away. Nominees now wait for a batch.

## Limits

- Nothing is admitted while no window runs. The memo serves repeated reads then.
- The costs in `CacheTuning` were reckoned for width 16, and not fitted. Wide rows and attention use the same.
- With `latest` nothing is cached, since its lists are not symmetric.

## Afterwards

The budget went to 8%, with 52% of it for the last layer, since 9% would have filled [the large rig](runs/second-full-size.md) from the start.
