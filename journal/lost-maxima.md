# Finding a maximum again

Hubs have since gained [runners-up](runners-up.md), and only large ones keep bounds.

## The problem

A sum forgets a neighbour by subtraction. A maximum cannot: when its holder leaves or falls, the
runner-up is unknown. We first took that for a rare event that only `purge` provokes. It is the
normal case. A vertex has 16 maxima, so if a tenth of the buyers change in a window, about half of
*all* listings lose one, whatever their degree. Rescanning those is half a dense pass.

## Options

1. **Repair eagerly**, as deltas arrive.
2. **Repair once, at the end of the window.** A lost lane holds infinity until then, so it needs no
   flag of its own and absorbs later deltas.
3. For hubs, **rescan the whole list**, or **keep a bound for each segment** of 128 cells of its
   hash table. A delta only ever raises a bound, so bounds need no bookkeeping when rows fall. A
   repair reads the segments whose bound leads in a lost lane, which makes those bounds exact.
4. A heap or the top few for each lane. Not built: 16 heaps for each hub make every delta slower,
   and `purge` drains any fixed number of runners-up.
5. Repair when read. For vertices that are not hubs this is what the last layer does, since it keeps
   nothing for them ([folding-the-last-layer.md](folding-the-last-layer.md)). Hubs are read in
   nearly every window, so there it would only move the work into a read's latency.

## Numbers

`benchmarks/dataflow.py` at `2f74f87`, 8 shares on an AMD EPYC, CPU for each worker and window of
0.2 s. The three runs alternated.

| | `steady`, 120k updates/s | `purge`, 12k/s |
|---|---|---|
| **once a window, with segments** | **63, 55, 63 ms** | **56** |
| after each chunk of rows (`eager_repair`) | 81, 60, 77 | |
| once a window, whole hubs (`whole_hub_rescans`) | 85, 70, 89 | 64 |

The eager variant repairs for each chunk, not for each delta, so it flatters eagerness. At the base
rate (`55efe5b`, 0.5 s) it made no difference: 25.3 against 25.5 ms.

When the holder of a celebrity's maximum leaves, 2.0 to 2.2 segments are read in both layers
together, from 1,000 followers to 2,000,000 (`benchmarks/fan_out.py`).

## The choice

Once a window, with segments. Three details matter:

- After a ReLU nothing is below zero, so a maximum of zero cannot be lost. Without that lower bound, every
  removal would lose each lane that is zero for all neighbours.
- Bounds go stale upwards. If thousands are stale at once, taking the highest one at a time is
  quadratic. After four careful passes, one last pass reads all that could still win.
- A repair still walks the hub's bounds: one cache line for about 64 followers. That is microseconds
  here and an estimated few milliseconds at 25M. A second level of bounds would remove it.

## A wrong guess

We expected segments to be worth an order of magnitude. They save a quarter of a window, because a
scan with good prefetching costs only 10 to 13 ns an arc.
