# One graph for all of a worker's cores

## The problem, and how we knew

At `86ecb11` a worker was one core, with a private copy of nearly every row that it touched. On the
standard rig eight workers received 6.0M rows in a window where one would have changed 0.77M, and took
12 GiB for 0.7 GiB of arcs and rows. At width 64, recomputing the whole graph from shared rows took
0.67 s, while we were 3.3 s behind. On paper, Kestrelmart's machines would each have had to move
432 MB/s, and they can move about 250.

So the worker was rewritten, in `6799ab6`. [Threads or processes](threads-or-processes.md),
[pipelining](pipelining-layers.md) and [reads](reads-without-the-lock.md) have entries of their own.
Unless it says otherwise, a figure here is from `benchmarks/dataflow.py` on a shared 32-core EPYC, whose
speed varied by a third between runs. Whole-rig results are in [Runs on one machine](runs/one-machine.md).

## What changed, and why

| before | now | why |
|---|---|---|
| an owned vertex and its mirror had separate numbers and rows | one number, and one row in each layer | a lone worker has no mirrors, and copies nothing |
| lists for scanning, lists for pushing, and counts of subscribers | one symmetric list for each vertex | the owners of a vertex's neighbours are its subscribers, so the list already says who needs a row |
| a delta was pushed along each arc as its row arrived | rows are written first, and then deltas are sorted to their hubs | one thread owns each hub's state, so there are no locks or atomic additions |
| the first layer kept aggregates for every vertex | only hubs keep them; any other vertex is scanned when an input changes | a delta loses one of a small vertex's 16 maxima about every other time, which forced the scan anyway; and at width 128 the state would take 6 GiB |
| an undo area for the last layer's mirrors | an undo log for every layer's rows | one copy is what readers see, lists what changed, and is what a delta retracts |
| a sum was one word that could wrap | two words | any thread can add up any piece of a hub, and the pieces still add up exactly |

The price of having no subscriber counts is that every added edge sends both its ends' rows, since the
sender cannot know whether the receiver has them. The edge changes those rows anyway, so only the features
are extra.

Aggregators now have one interface of five functions (`dataflow/operators/aggregators`), and one test
holds every kind to the same bits in any order and grouping.

## Dividing the work

| option | result |
|---|---|
| each thread owns a fixed range of vertices, in every phase | not built: a flash sale or a celebrity would land on one thread |
| **threads claim ranges from an atomic counter**, and a large hub is cut into pieces | chosen for scans, outputs and look-ups |
| **each thread picks out the items of its own shard, in order** | chosen where order matters: changing lists, and applying deltas |
| deltas sharded by vertex | threads fought over the cache lines of neighbouring slots. Sharding by runs of 64 slots ended that |
| NumPy calls on the pool's threads, one for each run of records | every call takes the interpreter lock, and the threads queued for it. Routing took 33 ms a window, and 18 in kernels |

With 1.5M updates a second and windows of 0.5 s, the first version took 484 ms a window on eight cores,
and 360 to 410 ms after `549da6e`. About 19 ms of that was outside kernels, on one thread.

## Deltas or a scan

Both give the same bits, so each window takes the cheaper. A scanned arc costs about 13 ns for each cache
line of the row. A delta costs 190 to 300 ns at width 16, and not much more at 128, since most of it goes
on finding the arc and fetching the hub's state. We first used one threshold for all widths: scan when
deltas would touch 4% of the hubs' arcs. That was right only at width 16.

| width 64, `steady` at 100,000 updates/s, windows of 0.4 s | deltas | arcs scanned | CPU for a window |
|---|---|---|---|
| threshold 4% | 66,000 | 32.4M | 1,704 ms |
| 12% | 1,584,000 | 8.2M | 946 and 1,170 ms |

The threshold now grows with the width (`d4b2a28`).

We also tried making more vertices hubs at width 64, so that reads need not fold them. On `celebrity`:

| a hub has more arcs than | hubs | CPU for a window | a read, for each id | peak memory, with the generator |
|---|---|---|---|---|
| **256** | 23,000 | 3,961 ms | 2.0 us | 6.5 GiB |
| 64 | 138,000 | 4,592 | 0.6 | 8.6 |
| 32 | 433,000 | 4,889 | 0.4 | 11.9 |

The windows lose about what the reads gain, and it takes more memory, so we kept 256. That was wrong, since
it compared means. On the whole rig, folding wide rows kept each connection so busy that reads queued:

| width 128, `steady` at 24,000 updates/s | read p50 | p99 | visible p99 | the worker's cores | its peak memory |
|---|---|---|---|---|---|
| hubs above 256 arcs | 8.1 ms | 36.2 ms | 0.84 s | 3.79 | 8.3 GiB |
| above 64 | 4.3 | 8.8 | 0.99 | 3.73 | 12.4 |

So the threshold is now 128 from width 64, and 64 from width 128 (`dda1297`). Much of the extra memory is the
segments' bounds, which are laid out like the whole pool of lists, and get finer with the threshold.

## A worker of one core

The 1,000 small nodes need it to be as fast as before. At first it was not. As one of 931 workers
(`benchmarks/one_of_many.py`), a window took 215 ms against 143, on different cores and under a profiler.
There 7% of the mirrors change in each window, which passed the threshold, so every hub was scanned.
But those mirrors are listings, whose neighbours here are buyers, and so hardly any has a delta for a hub.
A flag for each vertex now says whether it has had an arc into a hub (`550ad97`), and only those count.
Then, with both versions on the same core at once, and no profiler:

| CPU for a window, median of 40 | `86ecb11` | now |
|---|---|---|
| one of 931 workers | 124 ms | 115 ms |
| one of 250 | 97 | 94 |
| one of 8, `steady` at 12,000 updates/s | 20, 20 | 22, 21 |
| one of 8, `celebrity` at 400,000 | 220 to 262 | **276 to 345**, and twice 405 |

The last two rows alternate the versions. **Eight one-core workers under a heavy load are about a quarter
slower than they were.** Nearly every small listing changes in such a window, and we scan its list where
the old first layer applied deltas: 8.1M arcs against 5.0M. We left it. One worker of eight cores does the
same work for half the CPU, and a cluster of small nodes is never loaded like that.

## Wrong guesses

- That numbering vertices by degree would keep the popular rows in the cache. It gave 967 ms against 926.
  The popular rows are in the cache wherever they lie.
- That a scan at width 16 waits for memory. With everything in the cache it still took 10 ns an arc, against
  13.5. At width 64 it does wait: eight threads fetch about 40 GB/s.
- That threads which wait for a core while others are idle had been stacked by the scheduler. Giving each
  thread CPUs of its own changed nothing, here or on real machines. The wait is more likely the time that
  a virtual machine takes to wake an idle CPU.
- That the dataflow would be the hard part. It kept up with 1.5M updates a second in its first run on a quiet
  machine. Every such run failed all the same, on the latency of reads.
- That the update's matrix product at width 128 waited for its weights. Taking them in blocks that fit the first cache
  changed nothing on a Zen 5: 1.87 us a vertex with AVX2 either way, and 0.96 with AVX-512.

## What we would try next

In a dense window every buyer's row is fetched about twelve times, once for each hub that lists it. Walking the
buyers once, and adding each row to its hubs, would turn those misses into hits in the hubs' 29 MB of state. On
paper that halves the hubs' scan at width 64, which is a third of the window. It would not help a large cluster,
where a mirror has one arc.
