# Threads, or processes over shared memory

## The problem

A worker's cores must share one graph. Threads get that for nothing, and Numba's kernels release the interpreter
lock. But all the Python between kernels needs it, and so did every read. Processes have a lock each, and need every
array to be in shared memory.

## The prototypes

`benchmarks/prototypes/`, in `d903836`, was measured on the worker of `07c5892`. To run it, copy the folder
to that commit: the reader changed in between.
Every variant is the real worker, with its real kernels, on the standard rig's graph at width 16.

| | windows, on 8 cores | reads |
|---|---|---|
| **threads** | the product's pool | the real read server on one event loop, which folds on a second pool |
| threads, 4 servers | the same | four such servers on four threads |
| **hybrid** | the same | four such servers in four processes |
| **processes** | 8 forked processes, with the pool's interface | the same |

For processes, an allocator in C puts every NumPy array in one shared mapping. A kernel's arguments travel as addresses,
over pipes, and nothing is copied. After the same updates, threads, hybrid and processes gave the same bits for 100,000 vertices.

Eight clients sent requests of 20 to 500 ids over TCP, open loop, bundled every 3 ms as our client does. A *small* window is 40 ms of 12,000
updates/s, and a *dense* one 0.5 s of 1.5M/s. There was no log. We timed waits for the lock by wrapping the C function in which CPython waits.

The variants took turns of 2 s on ten cores, four to seven times for each load of reads. **Other programs took up to 9 of those cores**, so each cell has the
two turns in which they took least, and then the worst of all. Steal was at most 0.03 cores in the former, and 0.6 in any.

| windows, ids/s | | window, ms | read p50, ms | read p99, ms | cores that others took |
|---|---|---|---|---|---|
| small, 320k | threads | 26, 28; 48 | 4.4, 4.8; 11 | 10, 10; 50 | 1.1, 2.2 |
| | hybrid | 19, 19; 40 | 2.0, 2.5; 4.9 | 6, 61; 61 | 0.3, 1.7 |
| | processes | 18, 17; 48 | 2.3, 2.3; 4.7 | 7, 12; 59 | 0.1, 1.5 |
| small, 4M | threads | 40, 39; 90 | **166, 78**; 1,072 | **246, 119**; 2,201 | 0, 0.9 |
| | hybrid | 24, 25; 47 | 6.4, 7.3; 122 | 17, 33; 552 | 0.8, 1.1 |
| | processes | 26, 34; 49 | 7.6, 10; 55 | 43, 52; 325 | 1.4, 3.2 |
| dense, 320k | threads | 397, 346; 1,632 | 4.5, 4.3; 10 | 15, 9; 68 | 1.2, 1.3 |
| | hybrid | 249, 280; 637 | 2.0, 2.1; 3.2 | 7, 7; 16 | 0, 0.2 |
| | processes | 247, 340; 494 | 1.9, 2.3; 3.0 | 7, 7; 14 | 0, 1.5 |
| dense, 4M | threads | 368, 379; 1,464 | 12, 10; 646 | 34, 39; 1,419 | 0, 0 |
| | threads, 4 servers | 435, 513; 1,496 | 8.6, 12; 37 | 31, 55; 212 | 0, 0.7 |
| | hybrid | 335, 281; 1,442 | 5.3, 4.9; 7.4 | 32, 27; 66 | 0.2, 0.6 |
| | processes | 401, 328; 1,750 | 5.8, 5.3; 9.6 | 27, 20; 73 | 1.6, 2.6 |

| | threads | hybrid | processes |
|---|---|---|---|
| with no reads, a small and a dense window, ms (the quietest turn) | 16, 291 | | 16, 316 |
| the window's own thread waits for the lock, ms in a small window: no reads, 320k, 4M | 2, 7-9, 15-17 | 2, 2, 2-3 | 0 |
| in a dense one | 10, 28-36, 50 | 15, 8-12, 11-16 | 6, 3-5, 4 |
| the read server waits for it: 320k, 4M | 5-14%, 14-18% of the time | 0 | 0 |
| a barrier: a real kernel with no work, µs (once, on busy cores) | 234 | 319 | 449 and 799 |
| memory, and page tables besides, MiB (once, with small pages for what is shared) | 2,482 + 7 | 2,348 + 25 | 2,423 + 72 |

## What it shows

- **For windows, processes gain nothing.** Compare them with the hybrid, where only the pool differs. The lock costs a small window 2 ms
  and a dense one 4%, and pickling arguments and waking processes seems to cost as much.
- **For reads, processes won clearly.** One loop cannot carry 4M ids/s beside small windows. At any rate, reads that take the lock
  make a small window half as long again, and reader processes halve the median read.
- More servers on threads only move the wait: dense windows then waited over 100 ms for the lock.
- Linux gives shared memory no huge pages by default. Without them, dense windows took 24% and 37% more CPU in two pairs of turns.
  The first table has them, by `MADV_COLLAPSE`, which would have to be repeated as arrays grow.

## What we chose

Threads, and reads that never take the lock. A hybrid would need all of the view's arrays in shared memory, with huge pages;
a lock between processes that survives a reader's death; a way to hand over connections, freshness and counters; and more processes
to supervise. [The fast path](reads-without-the-lock.md) removes the same wait inside one process. It was built meanwhile,
and **was not measured against the hybrid**.

## What threads cost us

Python must be kept off the pool's threads. Routing once concatenated small arrays on them. NumPy gives up the lock for each
copy and then needs it back, so the threads formed a convoy: routing took 33 ms a window, and 18 once it was moved into kernels.
Hence the pool's rule that a thread calls its kernel once, and claims its work from an atomic counter. At 1.5M updates/s,
about 19 ms of a 400 ms window was then outside kernels.
