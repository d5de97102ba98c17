# Why wide models' reads were slow

## The problem

The p99 of reads was [22 to 150 ms](runs/wide-models-by-turns.md#the-five-models-rates) for most wide models, where the limit is 20, and it did not fall with the rate of updates.
Yet on one thread the slowest hundredth of requests take only 1 to 4 ms.

We had four guesses: one thread serves a connection, so a client queues behind itself; reads wait while a view is published; the budget holds reads back; and the scheduler.

## How it was measured

Two standard rigs ran side by side on a quiet machine of 32 AMD EPYC CPUs without AVX-512, with Linux 7.3 and their logs in memory. Each row is one run of `steady`, of 12 s, **with no oracle.**
A hook in the worker chose the variant, timed the gate, and read the read threads' `schedstat`. *Waiting* is how many of them were ready and had no CPU, on average.

| model, updates/s | variant | read p99, ms | read threads: running, waiting | worker's cores |
|---|---|---|---|---|
| `gat-64`, 30,000 | one thread for a turn | **63** | | 7.5 |
| | idle threads help | **42** | 2.5, **1.7** | 7.6 |
| | and the gate waits for a lull, and reads have no budget | **39** | 2.6, **2.1** | 7.4 |
| | help, no budget, and the dataflow's helpers are `SCHED_IDLE` | 11 | 2.1, 0.3 | 6.6 |
| `gcn-64`, 30,000 | help | **45** | 2.2, **1.8** | 7.2 |
| | help, the lull, no budget, and `SCHED_IDLE` | 13 | 2.2, 0.3 | 6.5 |
| `sage-128`, 150,000 | help | 13 | 2.3, 1.1 | 6.4 |
| | help, the lull, no budget, and `SCHED_IDLE` | 10 | 2.3, 0.4 | 6.3 |
| `gat-128-latest`, 100,000 | one thread for a turn | 12 | | 5.2 |
| | help | 11 | 1.8, 1.0 | 5.4 |
| | help, the lull, and no budget | 10 | 1.7, 0.7 | 5.2 |
| | help and `SCHED_IDLE` | 9 | 1.6, 0.6 | 5.3 |

**It is mostly the scheduler.** Read threads waited for a CPU nearly as long as they ran, though most CPUs had only a niced thread. Linux wakes a thread where it last ran unless a CPU is idle, and a niced one is not.
So we think that read threads which have once met on a CPU stay there together. The stand-in's reads need so little that one CPU will do. A wide model's need over two.

## The options

| option | |
|---|---|
| **Idle read threads help with a dear turn** | 63 ms became 42. A thread times its first 64 ids, and rings for one helper for each half millisecond that is left, less one. |
| `SCHED_IDLE` for the dataflow's helpers | The best latency. But the worker then used 0.7 to 1 core less, and `gat-64` went stale and refused writes. Such a CPU counts as idle, so presumably others are woken there while true idle ones are left. |
| **Each read thread has CPUs that no other has** | Of n threads, each takes every nth of the worker's CPUs. So they cannot queue behind each other, and on a large machine each still has a choice. |
| Close the gate only when no read is inside | With help, the wait for reads in progress is at most 3.6 ms, and the gate is shut for at most 2.8. Not worth a longer window. |
| No budget for reads | It made no difference here. |

## What CPUs of their own gained

The same setting at `152b572f`, for 16 s, one run each and with no oracle. The first two ran side by side, while the host took up to 60 s of CPU.

| model, updates/s | read p99, ms | read threads: running, waiting | worker's cores | the other limits |
|---|---|---|---|---|
| `gat-64`, 30,000, any CPU | **46** | 2.4, **2.5** | 7.1 | **1,325 writes refused, 3,299 stale reads** |
| the same, CPUs of their own | 14 | 2.3, 0.4 | 6.8 | **2,868 refused, 3,591 stale** |
| `sage-128`, 150,000 | 11 | 2.5, 0.4 | 6.5 | met |
| `gat-128-latest`, 150,000 | 10 | 1.8, 0.3 | 6.6 | met |

So reads are within their limit. `gat-64` still cannot keep up here, and **refused twice as many writes with the change.** Its worker used 0.3 of a core less. One pair cannot tell whether that is a cost.

## What stands in the way

The dataflow's threads now wait for a core about half as long as they run, while the ten cores are only four fifths busy. Presumably a helper that a read has displaced is not moved to an idle core soon enough, and the others wait for its claim.
