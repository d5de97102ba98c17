# The scans of GCN and of attention

## The problem, and the floor

On 0.1.0 neither a weighted GCN of width 16 nor a GAT of width 64 held 60,000 updates/s on the standard rig. Both scan much of the graph in every window, however short.
These are for half a second of that stream.

| | what is scanned | rows gathered | bytes of each | a C loop that only gathers them, Zen 5 | so the floor, in CPU |
|---|---|---|---|---|---|
| GCN | nearly every buyer, since hubs' degrees change, and then every hub | 80M | 128 | 9 ns | 0.7 s |
| GAT | in the last layer every hub, since its query changes | 25M | 576 | 30 ns | 0.75 s |

The C loop ran on five busy cores, over 300 and 768 MB. Exact sums take about 19 operations for each of GCN's 16 columns, and 15 to 18 for each of GAT's 64.
With AVX2 that is about 20 and 70 cycles an arc, by counting.

## What each change gained

The times are of CPU, inside the kernels of `graphtide-lab windows steady --model FILE`, at 7,500 updates/s for each of 2 or 4 shares. The Zen 5 was busy, and the same code varied by a quarter or more.
*Side by side* means that both versions ran at once, on two cores each. Every figure is of one run.
**These runs were not put to the oracle.** Instead, the sampled embeddings had the same bits before and after each change.
With the final code, GCN, GAT and the Transformer each had 281 rows checked on a small graph, and none was wrong.

| change | what was timed | before | after |
|---|---|---|---|
| Four limbs in one walk, with a further walk only for a tiny message; a hub's blocks in one run; cells with attributes copied without a branch. Not timed apart | GCN, ns for an arc of a hub; of a short list | 22; 27 | 15; 21 |
| All heads of 32 messages share their exponentials; digits are added as integers; a hub's blocks in one run. Not timed apart | GAT, the same | 110; 192 | 72; 133 |
| The last line of each of the next run's rows is fetched in one burst. By turns in one process | GAT, an arc of a hub | 77 | 67 |
| Narrow heads share their lanes. Side by side | an arc of a hub: `TransformerConv` with 4 heads of 4; GAT with 8 of 8; with 4 of 16 | 133; 121; 52 | 66; 85; 55 |
| Moments are added by the run, and a square's error is skipped if it has none. Side by side, with the first row's change | std, an arc of a short list | 126 | 40 |
| A delta makes its messages once for all limbs, and prefetches their attributes. Side by side | GINE, a delta | 155 | 83 |

So with AVX-512 a hub's scan takes about twice its floor.

## AVX2 was looked at too late

On the Zen 3, with all of the above, an arc of a hub took **234 ns for GAT and 52 for GCN.** On 8 cores a window took 0.83 to 1.12 s and 0.69 to 0.76 s, for half a second of the stream.
One paired run of the whole rig was stopped after 190 s, before its check had ended. Its CPUs waited 1,486 s for the host's, in 1,802 s of use. GAT's writes were refused, and GCN's output was cut off.

We had tuned only the code for AVX-512. Compiled for AVX2 on the Zen 5 it took twice as long, and the disassembly showed why: five sums of 16 lanes need 20 registers of 16, and were spilled in every turn.
To see that code on any machine, set `NUMBA_CPU_NAME=znver3 NUMBA_CPU_FEATURES=+avx2,+fma,+bmi,+bmi2,+popcnt,+lzcnt`.

The remedy puts a run's terms on the stack, and adds up their digits four lanes at a time. It has not run on a Zen 3.

| ns for an arc of a hub, on the Zen 5 | before | after | |
|---|---|---|---|
| GAT, AVX2, separate runs | 118 | 77 | |
| GAT, AVX-512, side by side | 70 | 56 | |
| GCN, AVX2, separate runs | 29 | 24 | then prefetching while terms are made: from 23 to 19, side by side |
| GCN, AVX-512, side by side | 11 | **14** | from 18 to 16, at a busier time. So it probably still loses a tenth |

A hidden layer after the first now also computes every vertex without marking, if the changed rows have a sixth of all arcs. Marking was 6 to 11% of GCN's window. But 12% more arcs are then scanned in that layer, and the net gain was not timed.

## What failed

- **Fetching a row's lines at different times.** Two lines in each step took 78 to 85 ns for GAT, and 99 into the second level of the cache, against 67 for whole rows.
  For GCN, first lines in a burst and second lines later took 20 to 21, against 15 to 16.
- **Prefetching a whole run of GCN in one burst** took 17 to 18.
- **We expected a head to cost most of an arc's time.** Eight heads took only a quarter longer than four, of the same total width.

## Not built

- **Two sums for GAT, split at the LeakyReLU's kink,** so that a new query moves only the arcs that cross it. Hubs would then take about 1M deltas in half a second in place of 19M gathers.
  A delta of attention costs 18 gathers, so at this rate that is a draw. It would win at lower rates.
- **Values in float32,** beside keys in float64, would nearly halve GAT's bytes. It changes the bits, and needs rows of mixed types.
- **Dropping the digits that a term's own weight makes needless** would save 4 operations of 15, and change the bits.

## The other families

Each ran once on 4 shares and 5 busy cores, after the first three changes. This is CPU for half a second at 30,000 updates/s, in ms.

| GIN 32 | GINE 16 | SAGE 64 with norms | the same, typed | std 16 | three layers 16 | GCN 32 | GATv2 64 | GAT, 8 heads | Transformer 16 |
|---|---|---|---|---|---|---|---|---|---|
| 185 | 265 | 270 | 330 | 415 | 590 | 1,180 | 1,470 | 1,470 | 1,660 |

For their widths the Transformer and std were furthest from their floors, which led to the last three changes. A model with an embedding table was not timed.
