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

MEASUREMENTS
