# Attention in two words, from packed values

## The problem

With 0.9.0, `gat-128-latest` and `gat-64` spent most of a window in attention. Each number of each arc was cut into four or five digits, with 15 to 18 operations,
and each arc fetched a float64 row: 17 cache lines at width 128. The design asked for a softmax in two passes wherever no delta is applied, and for int32 rows.

## The arithmetic

| option | operations for a number | why or why not |
|---|---|---|
| [Digits counted from the top bin](attention-in-any-order.md), as in 0.9.0 | 15 to 18 | Every term has digits for the 2^32 faint arcs that might add up. |
| Two passes for short lists, and bins for hubs | 3 | Not built. Whether a list is a hub's depends on its history, and the bits may not. A split vertex would need two more rounds, and a hub's pieces a second pass. |
| One word for each term, rounded in its own bin | 2 | Not built. With features at the limit, a word of 50 bits leaves 3 to 6 for a bin, so a state would have over 20 bins. |
| **Two digits for each term, rounded in its own bin** | **5** | One arithmetic for scans, deltas, pieces and parts. Nothing outside the aggregator changed. |

A run of up to 32 arcs does take two passes: logits, bins and the top first, and then the terms of each bin that has any. Two multiply-adds give both digits of the exact product.
A term is rounded relative to its own weight, so the error does not grow with the degree, and that is what saves the digits. Bins are 34.7 logits wide, and were 21.5.

## The proof

Let V bound the values (`Bounds.largest_message`), and let a term have L digits. Within its bin, a weight w is from 1 to 2^50, and its term is w v / V.

1. **Rounding a term** changes it by at most 2^(-50(L-1)) / 2 in its bin's unit. That is at most so much of its own weight, since that is at least 1. So the weighted mean moves by at most V 2^(-50(L-1)) / 2, whatever the degree.
2. **Dropping.** There are L + 1 words. An arc that loses digits, or all of itself, loses at most 2^(-50L) in the top bin's unit. The top bin's weights add up to at least 1.
   So 2^32 such arcs move the mean by V 2^(32-50L), which is 2^-17 of the first bound. `_formats` chooses the least L for which 0.51 V 2^(-50(L-1)) is within the layer's allowance.
3. **No overflow.** A digit is at most 2^50, so 32 of them fit an int64. A word is kept in halves, split at bit 31 after every addition. With 2^32 arcs the high half is under 2^51.
4. **No drift.** A word is the exact sum of digits that depend only on their arc and the receiver's query, and its halves are unique. So any order, grouping or history gives the same bits.
5. **Packing.** A value is off by at most half its row's scale. That is 2^-32 of the row's largest number, which promise 3's m covers. With tails it is at most half the layer's step:
   a row whose scale is larger has a tail, which leaves 2^-63 V, and `_choose_packing` packs only if that is less too. A weighted mean is off by no more than its values.
6. **Later layers.** If logits move by up to e either way, the derivative of a weighted mean is the covariance of those moves with the values. That is at most e times their size, and so at most e m.
   The tolerance is 1e-5 max(1, m / 8). So an *absolute* error e in logits uses as much of it as an error of 8e does at m = 8, and `Bounds.spread` follows both kinds of error.
   0.9.0 charged 2e V, with V in the millions. In GAT an error q in the query moves all logits by between 0.2q and q, so it counts as 0.4q.

The weights' sum has two digits, and so is off by 2^-51 of itself. That, `exp`, and the products with scales are roundings of float64's own size, as in the reference.

Step 6 is why a first layer cannot simply have int32 rows, as the prototype has. Their error is in proportion to m, the next layer's logits multiply it by m again, and the tolerance grows only once.
With tripled weights the bound fails from about m = 28. So there the values have tails, which only such rows fetch.

| first layer of | step | a row is wide beyond | bytes of a row; read for an arc | in the last layer |
|---|---|---|---|---|
| `gat-128-latest` | 1.1e-7 | 236 | 1,152; 576, and were 1,088 | 640; 576 |
| the same, tripled | 1.3e-8 | 28 | the same | the same |
| `gat-64` | 1.5e-7 | 313 | 640; 320, and were 576 | 384; 320 |

Values stay float64 if they are keys too, as in GATv2, if the update needs them, or if rows with numbers under 4 would be wide, as in the first of three layers.

## What each change gained

### Against 0.9.0's engine

`graphtide-lab windows --model FILE --seed 1 --warm-up 6 --windows 5 --no-check`, at 8 shares. Each model had 8 cores of a quiet 32-core EPYC **without AVX-512**, and all four ran at once, so they shared its memory.
`9f430565` and `eb7c985d` took turns. These are ms of CPU for a window and its reads. They include the other levers that had landed by then, among them the ordered lists.

| | updates/s | before | after | ratio of the medians | target |
|---|---|---|---|---|---|
| `gat-128-latest` | 100,000 | 4,484; 4,163; 3,923 | 2,445; 2,191; 2,414 | **0.58** | 0.4 |
| the same, tripled | 100,000 | 4,557; 4,588; 4,205 | 2,351; 2,438; 2,435 | **0.53** | 0.4 |
| `gat-64` | 60,000 | 13,024; 11,024; 10,297 | 5,337; 4,785; 4,527 | **0.43** | 0.33 |
| the same, tripled | 60,000 | 13,289; 11,243; 11,066 | 5,349; 4,757; 4,583 | **0.42** | 0.33 |

**So both targets are missed there.** The peak of memory fell by a sixth to a fifth. Reads of `gat-64` became 1.5 times as dear, since fewer vertices are cached. No cluster was run.

On a crowded Zen 5, with AVX-512, old and new ran side by side on two cores each, once. The same code varied by a factor of two between cores, so these show little more than that no family is slower.

| shares, rate | model | before | after | |
|---|---|---|---|---|
| 4, 50,000 | `gat-128-latest` | 1,438 | 552 | with only the digits and the packing |
| 4, 30,000 | `gat-64` | 3,366 | 1,052 | the same |
| 4, 10,000 | `gat-128-latest`, tripled, with 5% popular edits | 2,566 | 1,425 | it computes 431,000 hidden rows |
| 2, 15,000 | GATv2 of width 64 | 2,191 | 1,323 | |
| 2, 15,000 | a Transformer of width 16, with attributes | 2,119 | 1,191 | |
| 2, 15,000 | GAT of width 64, with three layers | 4,018 | 1,973 | |

With tripled weights, 121 rows of each of the two models were put to the oracle. The largest error was 9.5e-7. Packed rows, states and aggregates had the same bits with AVX2 and with AVX-512.

### Each by itself

Nanoseconds for an arc of the first layer, in a loop over the aggregator alone, on the crowded Zen 5. *Hot* rows are in the cache, and *cold* ones are drawn from 300 to 600 MB.

| change | what was timed | before | after |
|---|---|---|---|
| Two digits | width 128, hot: lists of 20; of 64 | 89; 63 | 60; 27 |
| | width 64, hot, the same | 75; 46 | 64; 25 |
| | width 128, cold, lists of 20 | 177 | 182 |
| Packed values, a minute later | the same | 182 | 128 |
| | width 64, cold, lists of 64 | 89 | 49 |
| Prefetching into the first level, by turns | cold, lists of 64: width 128; width 64 | 123; 105 | 76; 30 |
| Runs of 32 arcs, not 64, by turns | the same | 76; 30 | 62; 29 |
| A third digit in the same walk, by turns | a Transformer, hot, lists of 64 | 120 | 91 |

**Pricing a delta at 32 gathers, not 4,** took `gat-64` at 4 shares and 30,000 updates/s from 1,862 ms to 1,235, side by side. The last layer kept 6,400 vertices in place of 26,700, and deltas fell from 196,000 to 65,000.
At 4,000 updates/s the same vertices stayed. The price of 12 for other attention is an estimate from the loop above. The threshold for a dense pass now follows the same price, which made no measurable difference.

## Wrong guesses

- We expected the arithmetic to give most of the gain. With cold rows it gave nothing until the bytes were halved and the prefetches were mended.
- We went back to prefetching into the second level, against [the earlier finding](attention-in-any-order.md), and a first comparison showed no harm. It depends on the pages: in some allocations an arc took 30 ns, and in others 100.
  Those prefetches are probably dropped at a miss of the TLB.
- One prefetch for each term, in place of a few whole rows at a time, gained nothing. Constant word counts would gain 5%, and were not worth a second copy of the kernel.

## What stands in the way

- **Memory.** On the Zen 5 about a third of a window waits at the prefetches. An arc reads 9 lines at width 128, and 5 at width 64. Values of 24 bits would do for a last layer, and make that 7 and 4.
- **A short list's fixed cost** is about 450 ns: clearing a state of 6.6 KB, adding to it and reading it. Finishing straight from registers would give the same bits. Neither that nor the matrix product overlaps with fetching.
- **A popular item's edit** refolds every buyer for which it counts, since attention keeps nothing to patch.
- The vertex's own row is fetched and staged whole, with its tail, though GAT's update reads none of it.
- Heads narrower than 16 columns still waste lanes. With AVX2, adding one lone arc takes up to a fifth longer than before.
