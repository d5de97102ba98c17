# Patching hidden layers

## The problem

A hidden layer computed each vertex that a change reaches from scratch: it folded 24 rows or more, and applied a matrix.
At width 128, a window of 50,000 updates on 8 shares reaches 245,000 vertices and gathers 5.9M rows for them, though nearly all of those vertices have one changed input.
In GCN, each edge changes its listing's row, so 2.2M vertices are reached, and 55M rows of float64 gathered.

All figures are CPU time on 4 cores of a Zen 5 that other jobs kept busy. The same run varied by up to 1.5 times, so trust the ratios of the two workers that ran by turns.

## What the prototypes do, and why it was not built

They store y = xW and z as int32, make the hidden row the integer sum itself, and send GCN's messages as int32. That was ruled out on paper, and never timed here.

| | why not |
|---|---|
| y and z as float32 | y can be 6.3 times the largest feature, and the next layer magnifies its error 12 times. The tolerance allows 21 in all. With tripled weights, y needs 30 bits. |
| y and z as int32 on one step | A feature at the limit makes y 2^17.5, where the step must be 2^-22. Every reader of rows would need a second format. |
| y and z as float64 | With the features and a sum, a vertex takes 3.5 times the memory. |
| GCN's messages in 32 bits | A hub of d arcs adds d errors and divides by the root of d. They can all have one sign while the true values cancel. For 2^32 arcs that needs about 44 bits. |

## The design

The state is only a cache. The arithmetic that decides a row's bits is still the fold's, so hubs, shards, overlays, snapshots and audits did not change.

**Pre-activations,** where each type takes one mean and one linear map reads it. The update now rounds that map's result to a step of its own, 2^-22 for `sage-128` and 2^-23 with tripled weights.
`precision.py` pays for that from the layer's share of the tolerance. This is the one change of bits.
A whole copy keeps the unrounded result as float64, with two bounds: on the size of its inputs, and on its distance from the exact number.

- With u = 2^-53, G the largest sum of a row's |weights|, and T terms, the map is off by at most (T + 16)·u·G for inputs of size 1. The 16 cover making a mean or a difference.
- A patch multiplies the state by n / n', and adds k terms. Each term went through the map once, and each addition rounds a number of at most G times all that went in. The bound grows by both.
- A fold would be off by at most the first error, at the present size of the inputs.
- If every number is further than both from the middle of a step, both round alike. Otherwise the vertex is folded, and its bounds begin anew.

0.3% of patches are in doubt, and 1.5% with tripled weights. Features of about 600 would leave half in doubt, or 100 with tripled weights. Those vertices keep no state, and the cache takes them as before.

**Sums,** where the step would be too fine, as before a norm or a sum, or where the pre-activation would not fit. Each sum is kept in one int64, and the whole update still runs. No bit changes for that.
A sum that outgrows 2^60 is not kept. GCN's scale was 2^60, which left room for nothing: the bounds forgot at a ReLU that an error is a multiple of the root of the degree. They now keep that, and the scale is 2^45.

**Nothing is queued.** A reached vertex reads its own list, and looks each sender up in a set of bits. Changed arcs are sorted once, by vertex.
If the changed rows have over an eighth of all arcs, nothing is marked either, and every list is read: 250 ms of GCN's window became 2.

**Memory.** States are chosen when the model is lowered, earliest layer first, up to the size of the rows. They give way before the caches when memory is short, so a graph that fitted still fits.
Among peers there are none, since most numbers there are mirrors'.

## What it gains by itself

Two workers in one process, with and without patches, took the same windows by turns. These are whole windows without reads, on 4 shares, at 25,000 updates unless it says otherwise. Sampled rows of every layer had the same bits.

| model | state | with, ms | without, ms | ratio in 5 windows |
|---|---|---|---|---|
| `sage-128` | pre-activations | 340 | 462 | 0.70-0.76 |
| tripled | | 434 | 667 | 0.64-0.71 |
| 5% edits to popular items | | 871 | 1,986 | 0.38-0.50 |
| `sage-128-latest` | | 305 | 421 | 0.65-0.76 |
| three layers of 64, 3,000 updates | | 765 | 1,879 | 0.36-0.44 |
| GraphSAGE of 32, 8 shares, 50,000 updates | | 353 | 353 | 0.96-1.11 |
| `wide-sage-768-128`, 2 shares, 12,500 updates | | 187 | 302 | 0.50-0.67 |
| `gcn-64`, 15,000 updates | sums | 1,157 | 1,869 | 0.47-0.78 |
| `normed-sage-64` | sums | 401 | 469 | 0.82-0.88 |

Narrower than 32, nothing is kept.

## With the other changes to wide models

A window and its reads on 8 shares, at `9f430565` and then at `4d006563`. Each is one run, and the second number is the hidden layer's folds and patches.

| model | before, ms | after, ms | ratio | target |
|---|---|---|---|---|
| `sage-128` | 3,305, 902 | 1,163, 276 | 0.35 | 0.33 |
| tripled | 2,957, 680 | 1,218, 306 | 0.41 | |
| 5% edits to popular items | 8,466, 5,138 | 3,036, 981 | 0.36 | |
| `sage-128-latest` | 1,331, 510 | 827, 207 | 0.62 | 0.4 |
| `gcn-64` | 7,024, 4,506 | 3,669, 1,938 | 0.52 | 0.33 |

An earlier run of `sage-128` at `9f430565` took 2,192 ms, which would make its ratio 0.53. GCN's patches took from 1,400 to 1,940 ms in five runs.

## What lost

- **Pre-activations with several relations into one type** (up to `e2adb183`). Each has its own count, so a changed arc still needs a fold. A typed GraphSAGE of 64 took 1.02 to 1.32 times as long. Such layers keep sums if those fit, and with three relations they do not.
- **Picking senders in a loop that LLVM could vectorise.** Its gathers took 2.0 ns for a cell, and scalar loads take 1.0.
- **A better fold for GCN.** In C, folding all buyers from float64 rows takes 1,650 ms, and from int32 850, with no update. The unchanged senders are the cold ones, so patching spares the dear gathers.

Adding both limbs of a sum in one walk, and fetching wide rows into the first cache, were not timed apart.

## What stands in the way

A patch of `sage-128` takes 1.1 µs. By the cycle counter, reading the list is 30%, the products for changed arcs 37%, the state 15%, and the rest of the update with its row and undo log 12%.

- A listing reads hundreds of cells to find one changed sender. The search for reached vertices sees each such pair anyway, and could sort them with the arcs.
- A changed arc takes a product, since y and z are not stored.
- In GCN a patch takes 0.65 to 0.85 µs, of which the update is a quarter. The second weights could be applied after the last sum, when an id is read. That [has since been built](finding-pages-together.md).
