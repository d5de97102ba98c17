# Sums that grow with the degree

## The problem

A mean is no larger than its terms, so one int64 was enough ([exact-sums.md](exact-sums.md)). A sum
is not. GIN's third layer can be sent 1e4 times two degrees times the weights. And its rounding is not
divided by the count, so it needs a *finer* grain too. Normalising does the same: a row of length 1e-9
must still have its direction. The old rule would have refused all such models, and a check at run
time is no use, since a batch is acknowledged first.

## Options

| | why or why not |
|---|---|
| a scale that follows the data | Bits would depend on history, and replicas could not be compared. |
| one int64, and a scan whenever it may have wrapped | With a fine grain and large rows, that is every hub in every window. |
| split each row into pieces before sending | No kernel changes, but traffic and mirrors grow two to five times. |
| **several int64 limbs, split where the row is added** | Chosen. Only the aggregators grow, and they are few beside the mirrors. |

Each limb below the top takes 32 bits of a value, and has 32 spare. So limbs need no carries: each is
a plain sum, which retracts exactly and adds up across workers. The top limb is the old sum, and may
wrap as before. The number of limbs follows from the weights, with 2^32 edges at every vertex.

The grain gets 32 more bits if a sum or a normalisation follows. That bounds the error outright for
2^32 walks into a vertex. Beyond that we rely on float32 values being rounded at all only when they are
under about 1e-10.

## Numbers

Link predictors trained on 15,000 CollegeMsg messages, then served on all 59,835 with features near 1
and near the limit. Five of each: widths 16 to 256, two and three layers, with and without batch norm.

| | limbs in each layer, at two layers | at three, at most | gain | largest error / tolerance |
|---|---|---|---|---|
| GraphSAGE, mean and max | 1, 1 | 1, 1, 1 | up to 2 | 0.04 |
| GraphSAGE, sum | 2, 3 | 2, 3, 4 | up to 1 | 0.02 |
| GIN | 2, 3 | 3, 4, 5 | up to 3 | 0.005 |
| GCN | 2, 3 | 3, 3, 4 | 7 to 17 | 0.05 |

At width 16, two-layer GIN takes 45 MiB more than the stand-in's 1,327, and its windows are no slower:
a row's cache miss is paid once for all limbs.

## Float32 between layers

*Gain* is how much the later weights can magnify the rounding of a hidden row. We refused more than 20.
Ordinary GCNs came to 17, so the next one would have been refused. We first raised the limit to 10,000,
arguing that large weights give large outputs and so a large tolerance. Then we tested that:

| weights multiplied by | error / tolerance, the stand-in's second layer | a difference of two values near 7.3 |
|---|---|---|
| 1 | 0.02 | 0.03 |
| 20 | 0.07 | 0.65 |
| 1,000 | 0.06 | **33** |

The argument holds for ordinary weights, and 20 was right for the worst. The gain alone cannot tell
them apart, but running the model can. So a file that export has tried may have a gain of 1,000, and
any other still 20. Export refuses a model like the right-hand one, and a test keeps it so. Between 20
and 1,000 the promise rests on that trial. Float64 rows would settle it, for twice the mirrors.

The trial was not enough, and neither was the grain above. An independent check broke both, and
[the rules are now proofs](exact-sums.md#float32-between-layers-was-not-always-enough).
