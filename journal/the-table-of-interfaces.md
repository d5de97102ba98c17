# The table of interfaces

We had tuned one model through one client. `graphtide-lab interfaces` times every call through `serve`, both clients and HTTP, and the commands, on inputs that are drawn anew for each run.
All figures here are from four cores of a Zen 5 that other work kept busy, where the same code's time varied twofold.

## How it checks

Asking the oracle after each call would take seconds for each. So `serve` and the cluster get each other's writes, outside the timing, and must give the same bits. The oracle judges both at the end.
The first version hung, since the oracle searches all its edges for each removed vertex.

## What it found in an unreleased tree, `cb3d18e0`

| | found | its limit, estimated | |
|---|---|---|---|
| one write and one read in `serve` | 3.0 ms | 0.1 ms | The worst gap. [It is now 0.2 to 0.3 ms](holding-writes.md). |
| the same on a cluster, back to back | 18 to 20 ms | 8 ms, for a commit and a window | A worker rests for 15 ms between windows. We left that, since every workload's pacing depends on it. |
| 10,000 rows as JSON | 88 to 98 ms | 5 ms as Arrow | Left. Writing and parsing half a million numbers takes most of it. |
| 100 rows as JSON, at width 48 | 1.7 and 1.25 ms, in two runs | [0.6 ms](a-gateway-on-many-cores.md#the-limits) | Not changed. |
| one id as Arrow | 1.1 to 1.7 ms | 0.6 to 0.9 ms as JSON | Left: Arrow is for bulk. |
| `verify`, on 10M edges | 4.0 s | 0.6 s of auditing | Within the goal of 5 s before any change. Earlier runs took 5.1 to 5.8 s. |

A last run, on later code and under a load average of 50 to 70, took about twice as long for most calls. One write and one read in `serve`, with `within`, took 0.67 ms there and 0.62 in the run before, which miss the goal.
100 rows as JSON took 3.1 ms, and 2.4 to 4.6 ms by `micro.gateway`. `verify` took 4.1 s, and a restart 12 s. We have no run on quiet cores.

## In 0.10.0, at width 128

Medians in ms, of one run with `--seconds 0.2`. The cluster, the caller and a benchmark shared four cores, so these show gaps and not limits. `serve` and the cluster had the same bits in every answer.

| call | rows | `serve` | `connect` | JSON | Arrow |
|---|---|---|---|---|---|
| read | 1 | 0.12 | 0.37 | 2.4 | 8.2 |
| read | 100 | 0.35 | 0.47 | 5.0 | 4.7 |
| read | 10,000 | 11 | 14 | 339 | 20 |
| `assuming` | 1 | 0.36 | 1.1 | 1.9 | 7.1 |
| write and read | 1 | 0.55 | 21 | 21 | 21 |
| add edges | 1 | 0.14 | 9.1 | 19 | 13 |
| add edges | 10,000 | 85 | 31 | 49 | 19 |
| set features | 4,000 | 240 | 81 | 316 | 94 |

The worst gaps are those of before: JSON in bulk, and a worker's rest between windows. `serve` computes on one core, and its large writes include their window, which a cluster's acknowledgement does not.
10,000 rows of features do not fit one JSON body at this width, so that row has 4,000.
