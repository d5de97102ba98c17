# Wide rows

## The problem

The stand-in should hold on the standard rig at 250,000 updates/s at width 64, and at 75,000 at width 128. With `latest=20` it should hold 100,000 at width 128, also on a Zen 3 without AVX-512.
[The caches](state-by-use.md) had been priced for width 16, and nobody had timed them with wide rows. **None of the three loads holds on the Zen 3 yet.**

## The roofline

From small C programs. The Zen 5 was doing other work. The Zen 3 was quiet, and ran each six times.

| for one thread | Zen 5 | Zen 3 |
|---|---|---|
| float64 multiply-adds in a nanosecond | 52 | 24 to 25; 13 to 24 with eight threads, some of which probably share a core |
| a cache line of a random row of 512 bytes, prefetched, ns | 4.8; 4.5 with four threads | 10 to 11.5; 15 to 23 with eight threads |

The distance of prefetching hardly mattered. On the Zen 3, prefetching into the first level, non-temporally, or only a row's first two lines was no faster, and mostly slower.

What a second of each load needs, in windows of 0.4 s. Gathers, deltas and outputs were counted at 4 shares and doubled. The reads are estimated: about 250,000 of the 320,000 ids are folded, from 50 rows each, or from 19 with `latest`.

| | 64, at 250,000 | 128, at 75,000 | 128, `latest=20`, at 100,000 |
|---|---|---|---|
| windows: gathers, deltas, outputs | 35M, 7.1M, 1.2M | 8.3M, 2.9M, 0.43M | 6.0M, 0.16M, 0.36M |
| windows: cache lines, with two rows for a delta | 200M | 110M | 50M |
| reads: cache lines | 50M | 100M | 38M |
| multiply-adds, for both | 18 billion | 33 billion | 30 billion |
| cores of a Zen 5, for memory and for arithmetic | 1.2 + 0.35 | 1.0 + 0.65 | 0.4 + 0.6 |
| cores of a Zen 3, at 16 ns a line | 4.0 + 0.75 to 1.4 | 3.4 + 1.4 to 2.5 | 1.4 + 1.3 to 2.3 |

That counts every line as a miss, and leaves out changing the lists and reading the log. A worker has eight cores. At width 128, reads need about as many bytes as windows do.

## What each change gained

### Costs by width

Milliseconds of CPU for 0.4 s of the stream, at 4 shares on four cores of the busy Zen 5. This was `graphtide-lab windows`, patched to take the standard rig's reads and to time each kernel.
Each is one run, of 6 or 8 windows after 8 to 16. Only the first run's answers were checked.

| | width 64: window | reads | width 128: window | reads | a request's p99 at 128, ms |
|---|---|---|---|---|---|
| the costs of width 16 | 769 | 77 | 984 | 81 | 0.4 |
| no cache in either layer | 710 | 109 | 544 | 213 | 1.7 |
| **costs by width** | **501** | **120** | **388** | **202** | 1.5 |
| and the first layer caches from 64 arcs, not 128 | 476 | 103 | it does already | | |
| and also hubs from 2,048 arcs, not 1,024 or 512 | 482 | 166 | 427 | 287 | 2.3 |

At width 128 the last layer had cached 120,000 of 200,000 listings. Their deltas took 248 ms and their embeddings 235, to save 130 of reading. Three things were wrong.

- Among 128 lanes, nearly every delta to a short list passes [a gate](runners-up.md). So it costs about 8 rows, and not 4.
- Each change costs a matrix product, whether or not anyone reads it. That is about 24 rows at width 128, and was not charged.
- A nominee was admitted if a read in every window would repay it. Most are read far less often. With wide rows it must now repay with a read in every fourth.

A wide last layer also begins with only the lists of over 256 arcs. The peak fell from 764 to 697 MiB a share at width 128, and from 426 to 385 at 64. Caching from 64 arcs in the first layer took 10% more memory for 5% less CPU, and was dropped.

**The price is that reads under a heavy stream are dearer,** by 2.5 times at width 128. On a small graph that buys nothing. This is `windows steady --shares 1 --cores 8 --width 128 --rate 9400 --warm-up 10` on the Zen 3, by turns, before and after all changes on this page. Every checked row was right.

| | before (`1708abe5`) | after |
|---|---|---|
| the median window, ms | 40.7, 44.9, 43.1 | 43.2, 43.3, 47.1 |
| its CPU, ms | 273, 299, 292 | 280, 260, 293 |
| a read, ns for each id | 1,890, 2,122, 1,993 | **6,969, 8,142, 7,492** |

That command reads only an eighth of the ids, so the old cache was an eighth as large. The old costs were never run on the whole rig on a Zen 3. So the choice rests on the Zen 5's single runs, and that comparison is the first thing to do next.

### The matrix product

Multiply-adds in a nanosecond at width 128, for groups of 64 on the Zen 5, the best of 300. AVX2 is the same machine, compiled as for a Zen 3. All gave the same bits.

| vertices that share a load of the weights | AVX-512, of 52 | AVX2, of 26 |
|---|---|---|
| 4, or 2 with AVX2, as before | 44 | 21 |
| 6, or 3 | 50 | 17, probably for lack of registers |
| **6, or 2** | 44 to 50 | 23.5 |

AVX2's first and last rows are the same loop, which shows the noise. A lone vertex takes 6.0 µs with six, and 4.6 with four.
Instructions were also cut to 128 rows of weights, which fit a Zen 3's first cache. On the Zen 5 that gain was within the noise, and on the Zen 3 it was not timed alone.

### Fetching during the product

`perf` had a fold about 43% in its gathers, mostly at the prefetch, and then 42% in the product. So wide layers now update 18 vertices at a time, and the product prefetches the next ones' rows.
Nanoseconds for a vertex, with uniformly drawn neighbours among 600 MB of rows: the median of seven passes, on the busy Zen 5. The bits were the same.

| width, arcs | AVX-512: before | after | AVX2: before | after |
|---|---|---|---|---|
| 16, 24, which does not overlap | 180 | 179 | 238 | 262 |
| 64, 24 | 968 | 883 | 1,470 | 1,464 |
| 64, 62 | 1,900; 1,252 in an earlier run | 1,179 | 2,395 | 2,162 |
| 128, 24 | 2,395 | 2,115 | 4,985 | 4,322 |
| 128, 61 | 3,670 | 3,514 | 7,372 | 6,107 |

These four ran at the same time. Ten minutes apart, the same code varied by up to 40%, so the gain of about a tenth is not firm. We had hoped for a fifth.
On the Zen 3 it did not show: with `latest`, the last layer took 9% more CPU for each gather afterwards, in a run whose unchanged phase of applying took 14% more.

### What failed

- **Fewer owners of hubs,** so that a thread would fetch each sender's rows once. Applying took 98 ms in place of 82. Smaller passes took 93, and both together 103.
- **A dense pass** at width 64, with a sixth of the rows changed, took 256 ms where deltas took 126. So the threshold of 30%, which was a guess, is about right.
- We expected the product and the gathers' loop to be slow. Both were near their limits, and the waste was in what was cached.

## On the Zen 3's standard rig

One run each, alone on a quiet host. No checked row was wrong. The commits in the results' table are those on the main branch; the runs were made before they were rebased.

| | changes | seconds | the worker's cores | ack p99, ms | read p99, ms | stale reads |
|---|---|---|---|---|---|---|
| 128, at 75,000; it saved 66,000 | the first two | 15 | 7.6 | **2,507** | **217** | **44,640** |
| 64, at 250,000 | all | 60 | 7.5 | **865** | **141** | **67,191** |
| `latest` | the first two | 15 | 5.6 | 109 | **24.8** | 0 |
| `latest` | all | 60 | 6.2 | 112 | **31.2** | 0 |

In the first, windows had 3.7 of those cores, and reads most of the rest. In the second, windows grew to a second, and gathered so many rows that the last layer must have been dense.
`latest` misses only the reads' p99, as it did [before](runs/quiet-cores.md), with 22 ms. It caches nothing.

## Other widths

One share on the Zen 5 while tests used all its cores, once each. Every checked row was right. CPU is for 0.4 s of the stream, and the rate is that of eight such shares.

| width, rate | window, ms | a read, ns | MiB, with the interpreter |
|---|---|---|---|
| 24, at 250,000 | 86 | 670 | 507 |
| 100, at 75,000 | 57 | 3,000 | 798 |
| 256, at 25,000; its hidden rows are float64 | 150 | 10,900 | 1,882 |

Widths under 49 keep the costs of width 16.

## Why the worker was larger than 0.3.0's

At width 16 and 1M updates/s it was [160 to 310 MiB larger](runs/quiet-cores.md). We counted each array's resident pages in `windows steady --shares 8 --cores 8 --rate 1M --window 0.36`, in both releases.

| | MiB more |
|---|---|
| lists: 500 in place of 452. Probably because those of up to 2,048 arcs are now copied for readers, where 256 were | 48 |
| the threads' inboxes, which grew eightfold with those lists. The heap clears memory that it reuses, so they were resident though hardly used | 45 |
| the caches' aggregators, less those of the hubs that they replaced | about 10 to 20 |

Inboxes are now mapped apart. The arrays fell by those 45 MiB, and the process by 25. A cluster's worker has eight more inboxes, of 3 MiB each. It was not measured again, and by these figures it is still larger than 0.3.0's.

## What is left

- **The reads' tail.** One thread folds a whole request, which for 500 ids at width 128 is about 5 ms on a Zen 3. Publishing waits for the longest read and holds up all others meanwhile, and that phase took 6 to 7 ms in every 400. Either may set the p99. Neither was tested.
- **Fewer bytes.** Memory bounds the Zen 3, and narrower hidden rows would change the embeddings' bits.
- With `latest`, applying updates is over a fifth of a window's CPU.
