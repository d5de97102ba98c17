# `plan` recommends whole copies

## The problem

`plan` had 0.1.0's prices: 840 bytes for a vertex and 14 for an arc, or 400 MiB a share, where a worker now takes 106. It assumed machines of one core and 4 GiB, and knew only how to divide one replica.

## What we did

We measured ten lone workers with `graphtide-lab windows`, and six sharded ones with `one_of_many.py`, on a busy Zen 5. They replace the rows of `benchmarks/results/workers.csv`, which `b777268c` still has.

| choice | why |
|---|---|
| A vertex is 13w bytes, though the fit gave 14w | The fit cannot tell vertices from arcs well. With 14w Kestrelmart needs 112 GiB and its reserve, and so just misses a machine on which it has run. |
| A mirror has 45 fixed bytes, though the fit gave 37 | With 37, one measured worker would have been planned onto a machine where it refuses writes. |
| CPU grows with a worker's size | Without that, the first plan was eight copies of 16 cores, with 11 busy on the stream. The C yardstick needs 14. It takes 1.57 times as long for a share at 1,000 shares as at 64, so we use that. |
| `--speed` keeps its scale and its default, 1 | It is the safe end. The Zen 5 is taken as 4, from the yardstick's times on both machines. Where a copy does not fit, `plan` says whether it would at 4. |
| With no size given, `plan` chooses one | Any fixed default is wrong for most graphs. |

For Kestrelmart at speed 4 it gives 4 copies of 32 cores, or 11 of 24. The steepness is real: the stream takes 17 cores in every copy, and only what is left serves reads.

## Left

The fit has no run above 48 shares, and no run of several copies. The exchange's prices are still those of 0.1.0's fleets.
