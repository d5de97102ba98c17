# Kernels in Python, and why they say how to vectorise

## The problem

A worker holds 12M arcs, and a dense window visits every one within a fraction of a second. Nearly each
visit is a cache miss. We also wanted all of Graphtide to stay Python, with no compiler to install, so
NumPy and Numba were a premise. **No other language was tried.** The choice was how to use them.

## Options

`benchmarks/scan_kernel.py` finds the sum and the maximum of 24 random neighbours, among 2.3M rows of
width 16, for 100,000 vertices. All three ways give the same bits. We measured this afterwards, to check
the choice, at `7c8d94d` on one core of a busy Xeon with AVX-512. The ranges are of five turns each.

| | ns an arc | |
|---|---|---|
| whole arrays in NumPy | 235-248 | It makes several copies of every gathered row. |
| a plain loop, compiled by Numba | 55-99 | It has no prefetch, and keeps its totals in memory. |
| **lanes and prefetching** (`model/lanes.py`) | **12-13** | Chosen. |

We did not measure the last two differences apart. A dense pass over 12M arcs would take 0.7 s or more
with the plain loop, for one layer of two, where [a whole window must end well inside 1 s](windows.md).

## The choice

Sixteen numbers are one value, which a kernel loads, combines with ordinary operators, and stores. Numba
has no such type, so one module of some 300 lines emits it for LLVM, and the engine's other kernels need
no trick of their own. Kernels allocate nothing, and so are compiled without reference counts.

## What it costs, and what went wrong

- Nothing is checked. A wrong index is a wrong answer or a crash, so [the fuzzer](security.md#fuzzing)
  compiles bounds checks in, and found a snapshot on which a kernel never returned.
- We took LLVM to pick good instructions anywhere, and without AVX-512
  [a scan cost twice as much](exact-sums.md#the-wrong-guess-that-converting-is-free).
- The first use compiles for [about 15 s](one-form-of-layer.md#what-it-cost-the-main-job). Numba's cache
  notices only changes to a kernel's own file, so ours is named after all the files that lend it code.
  At first that left out files which lend only constants (`1909a6b`).
- Each call from Python pays for [Numba's dispatcher](read-path.md#the-problem), which makes small reads dear.
