# The table of interfaces

We had tuned one model through one client. `graphtide-lab interfaces` times every call through `serve`, both clients and HTTP, and the commands, on inputs that are drawn anew for each run.
All figures here are from four cores of a Zen 5 that other work kept busy, where the same code's time varied twofold.

## How it checks

Asking the oracle after each call would take seconds for each. So `serve` and the cluster get each other's writes, outside the timing, and must give the same bits. The oracle judges both at the end.
The first version hung, since the oracle searches all its edges for each removed vertex.

## What it found

| | found | its limit, estimated | |
|---|---|---|---|
| one write and one read in `serve` | 3.0 ms | 0.1 ms | The worst gap. [It is now 0.2 to 0.3 ms](holding-writes.md). |
| the same on a cluster, back to back | 18 to 20 ms | 8 ms, for a commit and a window | A worker rests for 15 ms between windows. We left that, since every workload's pacing depends on it. |
| 10,000 rows as JSON | 88 to 98 ms | 5 ms as Arrow | Left. Writing and parsing half a million numbers takes most of it. |
| 100 rows as JSON, at width 48 | 1.7 and 1.25 ms, in two runs | [0.6 ms](a-gateway-on-many-cores.md#the-limits) | Not changed. |
| one id as Arrow | 1.1 to 1.7 ms | 0.6 to 0.9 ms as JSON | Left: Arrow is for bulk. |
| `verify`, on 10M edges | 4.0 s | 0.6 s of auditing | Within the goal of 5 s before any change. Earlier runs took 5.1 to 5.8 s. |
| `down` and `up`, on a small graph | 1.8 and 8.5 s; for an empty one 2.2 and 6.6 s | 3 s | See below. |

A last run, on later code and under a load average of 50 to 70, took about twice as long for most calls. One write and one read in `serve`, with `within`, took 0.67 ms there and 0.62 in the run before, which miss the goal.
100 rows as JSON took 3.1 ms, and 2.4 to 4.6 ms by `micro.gateway`. `verify` took 4.1 s, and a restart 12 s. We have no run on quiet cores.

## Starting

We guessed that a restart waits for the check that all kernels are compiled. But in one restart of 6.6 s the log had its leaders only after 5.0 s, and the worker took its assignment 0.4 s later.

Reading a worker's status imported Numba, for two classes of counters. That took 0.43 s of `verify`'s start, by `-X importtime`. They now have modules of their own, so `verify` and the gateway do without it.
`up`, `down`, `status` and the log nodes still import it, through `graph/image.py`. That is the next thing to remove.

`replay`, and `assuming` in `serve`, compiled the overlays' kernels on one core, since the list of signatures gave those only to workers. They now have traits of their own there. We did not time the gain.

## The tail of `assuming`

At 2,000 such reads a second, one run had a p99 of 76 ms. We put timers into the worker, and for the second run into the client too:
`graphtide-lab bench steady --assuming 2000 --seconds 12 --shares 3 --cores 8 --rate 12k --read-rate 320k`. The two runs had a p99 of 28 and 18 ms.

| guess | found, after the warm-up |
|---|---|
| Reads that wait for a window | 0.2 to 1% of all, and none for over 15 ms |
| The collector | at most 3 ms, in the worker and in the client |
| A busy client | It used 35 to 40% of a core, and its loop was never 10 ms late. |
| A queue at the worker | Yes. Up to 91 questions were open, for some 60 ms at a time. The worker's loop stalled for up to 31 ms. |

A question takes the worker 0.13 to 0.15 ms of CPU beside the base load, against 0.04 on warm caches. With its framing, that is about a third of the loop's time, and questions may have half.
That half was enforced over 50 ms, which slows the draining of a queue. It is now enforced over 0.5 s. **We have not measured what that gains,** nor found what stalls the loop.

The cure is to pay for Python once for each turn, which has five questions on average, and more under load. One kernel would lay over and plan each question in turn, into one plan, and each level would then be computed once.
We estimate 0.06 ms for a question. It was not built.
