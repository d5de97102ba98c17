# Measuring overload, and saying what is short

`bench overload` ran only warm, at twice a rate that had to be known, and judged neither goodput nor freshness. Each collapse had a script of its own.
And an overloaded cluster called itself healthy. [`graphtide-lab overload`](../lab/benchmark.md#overload) and [`status`](../docs/operations.md#what-is-short) now cover both.

## Choices in the benchmark

The options that lost were reasoned about, and not measured.

| question | chosen | not chosen |
|---|---|---|
| capacity | One rising load, of which the best 4 s count. | Bisection, as in `rated`: seven clusters for each kind of flood. The rate of acknowledgements in a flood: the backlog would count as work. |
| a flood of reads | The base ids, dealt into requests of 1,000. | The base requests: 16,000 for each million ids, which four cores cannot send at four times the capacity. |
| cold | A new cluster. | A restart, which would also replay the earlier cases' writes. |
| 92% of memory | Of what the idle worker needs before its caches fill. | Of a warm worker's needs: the caches would then never have to shrink. |

## Before and after

Before is `365a7f08` with this benchmark. After has the CPU budget, the admission by measured time, chores sliced by time, and caches that shrink.
**Each figure is of one run.** The four clusters ran side by side, each on eight of the 32 cores of a virtual AMD EPYC, and not by turns.
Ten of the 42 cases were tried. `16-dump` was cut off for lack of time, and `backup` and `verify` were run only on a far smaller graph, to see that the cases work. No load was late, and every sampled row was right.

| warm best, updates + ids a second | before | after |
|---|---|---|
| width 16, writes | 564k + 40k | 447k + 40k |
| width 16, reads | 141k + 978k | 112k + 848k |
| width 16, both | 289k + 502k | 303k + 575k |
| width 128, writes | 21k + 40k | 21k + 40k |
| width 128, reads | 5k + 745k | 5k + 627k |
| width 128, both | 13k + 475k | 10k + 291k |

Goodput is over each version's own best, so compare the rates too. A dash means never.

| case | done, before | after | goodput | 85% from, s | fresh | calm after, s |
|---|---|---|---|---|---|---|
| `16-writes-4x-warm` | 602k + 41k | 380k + 40k | 107%, just under 85% | 5, - | 37.5%, 99.5% | 5.4, 3.0 |
| `16-reads-4x-warm` | 141k + 822k | 111k + 691k | 84%, 81% | -, - | 98.6%, 99.7% | 0.8, 0.1 |
| `16-both-2x-cold` | 395k + 708k | 156k + 920k | 139%, 106% | 0, 0 | 60.0%, 100% | 4.1, 2.5 |
| `16-writes-2x-full` | 13k + 41k | 11k + 41k | **2%, 2%** | -, - | 100%, 100% | -, - |
| `128-writes-4x-warm` | 20k + 40k | 21k + 38k | 92%, 98% | 16, 0 | 29.6%, 100% | 2.3, 2.1 |
| `128-reads-4x-warm` | 5k + 758k | 5k + 537k | 100%, 86% | 0, 13 | 91.9%, 100% | 2.3, 1.2 |
| `128-both-2x-cold` | 7k + 642k | 19k + 298k | 94%, 152% | 9, 0 | **14.6%, 31.1%** | 2.1, 2.0 |
| `128-writes-2x-full` | 25k + 40k | 17k + 38k | 121%, 79% | 7, - | 100%, 100% | 2.0, 2.8 |
| `128-dump` | 13 s | 16 s | | | 44.3%, 100% | |

At p99, writes were refused after 2.0 to 4.0 s before, and 2.0 to 2.4 s after. Reads were refused within 0.01 s.

## What is left

- Freshness was bought with throughput: at width 16 a flood of writes saves 37% less than before, and floods of reads answer 16% and 29% less.
- At width 16 a nearly full worker saves 2% of its capacity, even at 70% of the load. The likely cause is the room for additions, which is priced at its worst: a smaller run had such refusals. It was not confirmed.
- In `128-both-2x-cold` no write was refused, and most reads were stale.
- A goodput of 139% or 152% shows that the rising load can find too low a capacity for `both`. Those cases are then offered less than their names say.
- A case takes 60 to 80 s with its cluster and its oracle, and a capacity about 50 s.

## The costliest writes

A window does all its writes together, so none can be timed alone. Its measured CPU time is divided by counts: records for applying, and vertices reached for the layers.
Edges are sampled, at about 512 records at a time. Changed features are all counted, since one celebrity may outweigh all the others.
Counting took 78, 112 and 357 µs in windows of 10, 1,000 and 50,000 updates, which is 3.7%, 2.9% and 0.6% of them, on one core with 200,000 vertices.
The estimate's accuracy has not been measured. It ignores that a vertex which two writes reach is computed once.

`status` cannot yet see a log that is slow and not full, nor a batch that is refused because it is larger than the room that is left.
