# Wide models, tuned again: finding pages together, and smaller things

## The problem

With all seven levers in, [each wide model took twice its prototype's time](runs/where-wide-models-spend.md). In attention, over half of the samples were on prefetch instructions, though a bare loop fetched the same rows three times as fast.

Unless it says otherwise, a figure is from four cores of a Zen 5 virtual machine that other jobs kept busy. Variants took turns, in one process or window by window in two.
**Two processes with the same code differed by up to 15%,** so we also give a kernel that did not change.

## Why prefetches waited

A loop in C fetched random rows of 9 lines from 1.4 GB in huge pages, 16 rows ahead, and spent 35 ns of arithmetic on each. These are ns for a row, the medians of 41 turns.

| how rows are fetched | no arithmetic | with it |
|---|---|---|
| from the cache | 5 | 35 |
| a whole row, before each row's arithmetic | 25 | **116** |
| four rows at a time | 25 | 78 |
| the same line of 16 rows, one for each step | 30 | 59 |
| the first lines of 16 rows together, and then a row at a time | 27 | 56 |
| the first and last lines of 64 rows together, and then a row at a time | 26 | **47** |
| the same, and then four rows at a time | 27 | 93 |

So a lone prefetch to a new page costs about 100 ns, which nothing hides, and prefetches that are close together share that wait. And a burst of 36 lines to known pages is partly lost.
Our reading is that a prefetch cannot retire during a page walk, that the host's own pages are small, and that a full queue drops prefetches. We had no counters to confirm it.

The rule is now: **`touch` many rows in a tight loop, and then fetch the rest evenly, between the arithmetic.**

## What each change gained

Only the fourth changes an embedding's bits.

| change | what was timed | before | after |
|---|---|---|---|
| Attention touches the keys of a run, and fetches one line with each term | ns an arc, cold: lists of 20 at width 128; of 512 at width 64 | 98; 46 | 77; 36 |
| It is inlined, since each call pushed 105 words | the first of those, hot | 45 | 41 |
| Both, and an update stages only what it reads of its own row | ms for the hidden rows of `gat-128-latest`, 4 shares; and for changing lists | 497; 52 | 369; 66 |
| A square map follows the last sum, as in GCN, and patches touch their rows | ms for the patches of `gcn-64`; and for listing arcs | 941; 129 | 776; 131 |
| Small terms go whole into the lower of two limbs | ms for the strips of `gcn-64`, in the same run | 329 | 254 |
| Patches touch their rows | ms for the patches of `sage-128`; and for queueing deltas | 237; 57 | 219; 65 |
| A long undo log of wide rows is streamed | ms for the patches of `sage-128-latest`, and of `gcn-64` | 253, 611 | 242, 589 |
| With AVX2, a product's tile is six rows of 8 lanes, and not two of 16 | ns for 256 x 128; and for the stand-in's 48 x 16 | 1,394; 50 | 1,284; 49 |
| GAT's keys and queries share a tile | tiles at width 128, by counting | 10 | 9 |

The undo log's gain is within the noise. It stays since it saves fetching 8 of a GCN patch's 48 lines.

**Whole terms.** A sum of two limbs took nine operations for a term, and a transposed scan two passes. But usual terms fit the lower limb's 51 bits. Which limb a term goes to then depends on its neighbours in the run,
so every change to such sums ends by carrying the lower limb's excess up. Equal sums have equal words again, which audits need, and the aggregate is the same correctly rounded total.

**The deferred map** is applied to 100,000 embeddings and not to 2.3M hidden rows. The bounds are worked out after the rewrite, so the proof is unchanged.
The message must stay a product: `precision` assumes that the tolerance covers any other message, and the model as trained may never have sent this one.

## Other families

A window and its reads over those of `d4c60629`, by turns on 2 shares, once each unless there are more figures. The bits were the same. The noise is 15%, so these show only that none is much slower.

| `gatv2-64` | `transformer-16` | `normed-sage-64` | `weighted-gcn-16` | `gine-16` | `typed-sage-64` |
|---|---|---|---|---|---|
| 0.91 | 0.90 | 0.97 | 1.07, 0.97, 1.08 | 0.95 | 1.11, where unchanged kernels had 1.2 |

On a machine without AVX-512, with all its cores busy, [these gains did not show](runs/wide-models-by-turns.md#after-the-second-round-of-tuning).

## What failed

- **Touching the lists of many changes together** (`15fa3838`). Under `latest`, changing lists went from 121 ms to 108 and choosing from 59 to 66. The stand-in's went from 165 to 178.
- **Touching differences** 64 deltas ahead: 124 ms became 131, where queueing went from 57 to 65. It was no clear gain, and we took it out.
- **One line of all a run's rows before each strip,** in a loop of its own: 53 ns where one with each term took 42.
- **Unrolling the exponential's polynomial,** and **giving AVX2 attention's digits one register at a time.** Neither changed anything. LLVM still spills three or four sums there.
- **Dearer deltas in the last layer's cache.** At 2 shares, prices of 1, 2 and 3 gathers gave 1.80M, 1.62M and 1.49M deltas, and 0.79M, 1.14M and 1.46M rows gathered. A delta costs two gathers, so that is a draw.
- **Fetching only a head's own keys.** Narrow heads load whole lanes, so a Transformer of width 16 became 1.36 times slower. It now fetches those too.
- Not a failure of the engine, but it cost two runs: a kernel's fingerprint leaves out whether the functions that it calls are `inline`, so changing only that reuses the old code.

## What stands in the way

- **`sage-128` moves about 160M cache lines in a window,** by counting, and 60M of them are differences. Only fewer bytes would help much: half of a difference's lanes are zeros, and the 500 largest hubs take a third of the deltas.
- A changed arc still takes a product at each end, and a listing still reads its whole list to find one changed sender. Sorted pairs would save about 4%.
- Attention is now bound by arithmetic: 18 ns for an arc at width 64 with AVX-512, and 36 with AVX2. Nearly half of a short list's time is bookkeeping for each head.
- Under `latest`, changing the lists is a fifth to a third of a window. And hubs keep aggregators for their 20 arcs, which is a tenth of `gat-128-latest`.
