# Cheaper gathers, and cheaper reads

## The problem, and the floor

A celebrity's change computes 25M vertices from 500M rows. On one core of a Zen 5, a C loop that only
prefetches and adds random lines takes 3.6 ns for each in 150 MB, 4.0 in 700 MB and 4.7 in 4 GB. A buyer
needs about 31 lines for its 24 arcs, which is 110 ns. Its update is 96 fused multiplications of 512
bits, or 48 cycles. The yardstick's first layer took 250 ns for each of a celebrity's followers, with marking them.

We took 295 ns, and still 218 when the same 300 vertices were computed again and again. So scans were
bound by instructions, and not by memory as [we had believed](exact-sums.md). Loops over relations, limbs,
extremes and columns, each of one turn, cost more than what was in them.

## What each change gained

`recompute` on the lists of 8 shares, on one core of a busy machine, where runs differ by a tenth or more.

| | before | after |
|---|---|---|
| Constant sizes for the smallest shape, one walk for sums and maxima, and cells copied 16 at a time (`0eb72dbe`). They were not timed apart | | |
| ns for a buyer | 295 | 199 |
| the same 300 again and again | 218 | 99 |
| ns a gather, rows spread over 900 MB, 21 turns each: buyers; vertices drawn by degree | 16.7; 13.9 | 10.3; 10.0 |
| A vertex's own row is fetched four vertices ahead, and not with its group's (`0edcbf77`): the same, at a quieter time | 9.7; 8.3 | 9.0; 7.8 |
| Both together, compiled for AVX2: ns for a buyer | 354 | 213 |

The disassembly has 512-bit registers throughout, fused multiplications, and the walk unrolled four times.
The update is about a sixth of the cached case, which is near its floor, so it was left alone.

The smallest shape has no code of its own. `aggregators/shapes.py` passes the same inline body a tuple whose
sizes are constants. A new type for each shape would have made most new models compile.

## What failed

| ns a gather, in the same 21 turns | buyers | by degree |
|---|---|---|
| **as chosen** | 9.0 | 7.8 |
| the next group's lists are prefetched one by one, among this group's gathers | 10.2 | 9.1 |
| rows are prefetched 128 ahead, and not 64 | 9.3 | 7.7 |
| and into the first level of the cache, 64 ahead | 9.0 | 7.5 |

Prefetching across groups was the obvious step, and it lost: `perf` had a fifth of the time on that one prefetch.
It seems that a prefetch which misses the TLB holds up later instructions, so such prefetches overlap only in
bursts. Huge pages do not prevent these misses in this virtual machine: a chase through 8,000 lines took 8 ns a step when they were 4 KiB
apart, and 35 ns at 64 KiB. The last two rows are within the noise.

## Reads

The base reads at 8 shares, 61 ids in the mean request, through `Reader.read`. Medians of 21 turns, and the best, in ns an id.

| | between windows | during one | of which calls from Python |
|---|---|---|---|
| with the scans above | 656 (464) | 810 (584) | 422 (259) |
| the kernel is called without working out its arguments' types | 338 (269) | 450 (371) | 118 (80) |
| and hubs' rows are prefetched | 321 (249) | 432 (346) | 116 (81) |

So over half of what the lab reported was Numba typing the view: 14.4 µs a call, against 1.5 for the same code
called directly. That gain is real for `serve` and for the lab's figure. A cluster's read threads never paid it,
and take the first column less the last. During a window each gather also looks up its row's place in the undo log.
Larger graphs miss the memo and the cache more often, and were not measured.

## Other models

Twenty models gave the same bits before and after `0eb72dbe`, in 20 windows on half a share. So did all 21 of the tests' families, typed ones included, in a small simulation with the final code.
Eleven were timed
in turns. GraphSAGE of width 64 and 128, with skips or with wide inputs, and weighted `GraphConv` took 10 to 24% less time. Directed GraphSAGE, std and
the transformer took the same. GINE and two GATs took 5 to 14% more. Their hubs were being scanned region by region, each with a
cold start, so a piece with no bounds is now scanned in one go. That has not been timed again. Reads of these models moved
by up to 15% either way, in one turn each.

## Compiling

The second copy of the scan, and the repair, added about 7 s to the 53 s that all kernels took. Numba also made machine code for
every inline function, which nothing runs. Without that, and with one kernel fewer, all of the day's kernels took 93 s in place
of 101. Not optimising inline functions at all gave 86 s. That changes the code that runs, and there was no quiet machine to time it on, so it is not used.
