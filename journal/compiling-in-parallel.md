# Compiling in parallel

**The problem.** The first `up`, the first export and every upgrade compiled for 75 to 93 s on one core, and each new kernel added to that.
In `make test`, 16 processes each compiled the same kernels at once.

All figures here are from a busy machine of 32 virtual cores, where a second of CPU does about two thirds of what it does on a quiet one.

## Where the time went

A worker with the stand-in needs 136 kernels and 420 inline functions. They took 137 s of CPU.

| | s |
|---|---|
| LLVM's passes over modules, repeated at each of up to seven levels of inlining | 35 |
| making machine code | 22 |
| lowering, in Python | 19 |
| LLVM's passes over single functions | 14 |
| type inference | 13 |
| printing and parsing IR | 8 |
| finishing the libraries of inline functions | 5 |
| the rest: bytecode, Numba's own passes, saving | 21 |

So the limit on 8 cores was 17 s, if the work divided perfectly. It does not divide by kernel. `lists._change` and `fold` each take 16 to 19 s from nothing,
and most of `fold` is inline functions that six other kernels need too, and that each process would compile again.

## Less work

Seconds of CPU for five kernels from nothing (`_change`, `fold`, `recompute`, `_queue_arcs`, `_appraise`), one run each, side by side.

| | s | |
|---|---|---|
| as it was | 40.5 | |
| **collecting garbage seldom** | 39.2 | 400 MiB, from 377 |
| never collecting | 37.3 | 541 MiB. All rows below have this too. |
| empty wrappers, as a bound on what better unboxing could gain | 35.7 | We had guessed that the large named tuples cost far more. |
| no passes over declarations, and no pruning of reference counts | 37.3 | |
| no passes over single functions | 37.4 | The later passes take that much longer. |
| **no module passes for inline functions** | 30.4 | |
| that, and no cheap first pass for kernels | 27.4 | Not taken: we did not time its machine code. |

Not printing Numba's type annotation for the cache saves at most 1.2 s of the 137.

Optimising once changes the machine code, by about 1% in size. So we timed `graphtide-lab windows steady --shares 1 --scale 0.2 --cores 1 --seed 1`, in ms of CPU for the median window:

| | at each level | once |
|---|---|---|
| the stand-in, `--rate 60k` | 35.6, 33.1, 36.1, 30.4 | 34.5, 32.5, 35.2, 30.5 |
| GCN, `--rate 4k` | 30.4, 34.5, 29.7, 28.9 | 29.7, 33.0, 30.4, 28.8 |
| GAT, `--rate 4k` | 78.1, 94.5, 78.6, 78.6 | 82.2, 93.4, 77.0, 78.2 |
| the stand-in's reads, ns for an id | 553, 554, 664, 466 | 584, 547, 541, 534 |

Each pair ran at once on the same core. On different cores pairs differed by up to 40%, and three runs seemed to show a loss. Reads are too noisy here to rule out a few percent.
The stand-in, GCN and GAT gave the same bits as 0.3.0, on a random graph of 40,000 edges.

## More cores

| option | |
|---|---|
| run the warm-up in several processes | Not built. A kernel's types are known only when it is called, and the warm-up gets there only by running all before it. |
| take the types from annotations | Not built. They have no axes or layouts, and `Aggregation` is three types. |
| a recorded list of kernels | Built first. It cannot beat its longest kernel, 19 s. |
| **a recorded list of kernels and inline functions, all cached on disk** | 12 to 17 s on 8 cores, and 92 s of CPU at best. |

`make signatures` runs twelve sample models, and notes what Python calls. Type inference then finds what those call. Each entry keeps the traits that all its callers had,
such as float64 rows, `latest`, or being a cluster's worker, and a model is given the entries whose traits it has. Nothing depends on the list being right, so no test demands that it is current.
But it does go stale: five minutes of eight people's changes left 14 s to compile in turn. Record it again before a release.

Processes pass results through the cache. Callees go first, and the longest chain before others. Caching inline functions also means that another family, or an edit, compiles only what differs.
It makes the cache larger: 76 MB for all models, where the stand-in's kernels alone were 17.

Workers on one machine each start a compiler. We first meant one to wait for another's lock, but a paused node would then stop the others from loading. So a locked function is passed over, and compiled by its caller if it is still missing.

**A wrong answer that this nearly caused.** A function's symbol is its name, its arguments' types and a counter of the process. Two closures, compiled by two processes, could get one symbol, and the linker then kept either.
In a test, `add(other(0))` gave 140 for 74. Each process and fork now counts from a random number. It was found by reading, before the change was merged.

## Loading

Numba parses each cached kernel's IR, in case a caller is compiled later. Doing that only when needed cut loading from 1.1 to 0.75 s, and the process from 278 to 190 MiB.

## The image

Kernels are for one model of processor. Compiling for a level such as x86-64-v3 would let one image suit all, but would give up AVX-512 in silence.
So the image has kernels for the processor that built it, beside the code, where no volume hides them. Any other compiles its own, once for each volume.

## The tests

| | before | after |
|---|---|---|
| installing, with bytecode compiled on all cores and not by pip | 3 minutes for both rows | 54 s |
| lint and Feast's venv, now side by side with compiling all kernels | | 37 s, on 20 cores |
| compiling within tests | about 90 s in each of 16 processes, and more for each family | only what the list lacks |

Tests that judge time spend it waiting, and pass on small machines. What they need is that nothing takes their cores. So they run in lanes of 8 cores each, and on fewer than 16 cores in one lane, as before.
They still share a disk. We did not raise the number of processes for the other tests, since that would change what the fault tests run beside.
