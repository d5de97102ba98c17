# Where the time goes at full size

The main job is all of Kestrelmart on one whole copy: 300M vertices, 6B edges, and 1.5M updates and 5M ids a second. The "machines" that share a phase are the worker's threads.
A fleet's machines get a table of their own.

```sh
graphtide-lab yardstick 1000 0.5 64 1 8 --cores 24
GRAPHTIDE_LAB_TIMELINE=$PWD/timeline graphtide-lab bench steady --rig large --load-cores 8 --seconds 120
graphtide-lab timeline timeline --since 30 --seconds 90
```

## Before this round's work on speed

One run, at `a81a80e7` with the timeline added, seed 2176271289, on a Zen 5 with 32 cores and 126 GiB. The worker had 21 cores. TLS was off, the graph was made from its seed,
and snapshots were discarded. A profiler ran for 5 s of the first 40. **It does not hold.** All 30,019 rows that were checked were right, and no stale row was unmarked.

| | measured | the limit | ratio |
|---|---|---|---|
| two minutes of the stream: 180M updates and 600M ids | 305 s, projected from the 590,000 updates a second that it took | 89 s | **3.4** |
| a window's time for each update, without chores | 1.33 µs | 0.45 µs | 3.0 |
| rows gathered for each update | 181 | 110 | 1.6 |
| a celebrity's new features | 3.9 s | 2.1 s | 1.8 |
| computing every row once, after loading | 41 s | 19 s | 2.2 |
| loading, before that | 372 s | under 60 s | over 6 |

**How we counted the limit.** It is the yardstick, which does the same work in C on a compact graph, with no log, sockets or old rows for readers. Minutes before, on the same machine, it took 295 ms for 750,000 updates
and 1.85 s for a celebrity on 24 threads, and 300 ns of a thread for each id read. We scaled those to 21 threads. Its time is nearly all random reads of memory, at about 45 ns each for a thread, so it is the memory's limit for this much work.
Only less work could beat it. Its loading was not timed by itself: the whole of its run took under three minutes, and the 60 s is an earlier figure.

| single requests, from when they were due | typical | slowest 1% |
|---|---|---|
| acknowledgement | 2.6 s | 4.7 s |
| from sending until visible | 3.8 s | 10.0 s |
| read | 22 s | 51 s |

The reads' figures are the load's own lateness, and say nothing about the worker: the load wanted more than its eight cores.

### A mean window

These are seconds 30 to 120: 102 windows of about 550,000 updates, with one celebrity and five other giants. With its chores the median window took 753 ms, and the slowest 1% took 3.9 s.
A phase is a series of kernels, each shared among the threads. So "half done" is how long the phase would take if each kernel ended when half of its threads had. The shares are of all threads' time up to the 90%.

| phase | half done, ms | 90% done | last done | in kernels | of which waiting for a core | waking | behind one thread | out of work |
|---|---|---|---|---|---|---|---|---|
| rest | 4.8 | 4.8 | 4.8 | 0% | 0% | 0% | 100% | 0% |
| route | 54.1 | 54.4 | 56.1 | 22% | 3% | 2% | 75% | 1% |
| apply | 80.6 | 95.9 | 108.7 | 52% | 8% | 4% | 28% | 16% |
| layer 1 | 50.6 | 53.0 | 61.8 | 63% | 15% | 11% | 15% | 11% |
| layer 2 | 431.6 | 442.9 | 472.5 | 86% | 17% | 5% | 4% | 5% |
| publish | 21.5 | 24.7 | 27.8 | 38% | 8% | 5% | 44% | 13% |
| audit | 39.6 | 42.7 | 45.4 | 30% | 3% | 5% | 43% | 23% |
| snapshot | 71.2 | 81.7 | 99.0 | 28% | 10% | 7% | 47% | 17% |
| statistics | 4.8 | 4.9 | 5.0 | 0% | 0% | 0% | 97% | 3% |

Layer 2 includes the first layer's rows, which are computed as they are needed. "Waiting for a core" also counts threads that were waking.
The dataflow sent nothing and used no disk. The log wrote 118 MB/s, which kept the disk busy for 36% of the time, and 431 MB/s crossed the loopback. The servers' 24 cores were 74% busy, 1% waited for the disk, and the host stole 0.5%.

| the dearest kernels | half done, ms | 90% done | last done | in kernels |
|---|---|---|---|---|
| refolding the first layer's rows (`recompute`) | 220 | 221 | 223 | 99% |
| finding the last layer's deltas (`queue_pushes`) | 76 | 78 | 85 | 87% |
| applying them (`apply_queued`) | 63 | 70 | 84 | 67% |
| changing lists (`_change`) | 35 | 48 | 55 | 74% |
| packing the snapshot (`_pack_stretches`) | 20 | 28 | 34 | 67% |
| hubs' embeddings (`write_embeddings`) | 25 | 26 | 27 | 93% |

### Why the last were last

The long tail is 76 ms of 881, or 9%. It is smallest where threads claim small ranges (`recompute`, 1%), and largest where each owns a fixed part: the deltas' queues (17%), lists (12%) and the snapshot's stretches (18%).
There the last thread had more work, or had waited for its core behind a thread that reads or the log. We did not tell those two apart. No fault happened.

### What follows

1. **The threads are mostly busy, so they need less to do.** They gather 1.6 times the yardstick's rows, since listings of middling size have no state.
2. **A fifth of all thread time is spent behind one thread,** in Python between kernels. Nearly half of that is in saves and audits, which take 144 ms of each window, and keep under a third of the threads busy.
3. **Admission swings.** The rate was 300,000 for the first 20 s, and then between 270,000 and 1.3M. Writes were also refused by the worst-case price of memory, at 92%. A third of the reads were refused while they used 2.6 cores.
4. **The load cannot judge this rig** until it is at least twice as cheap.
5. Loading kept 66% of the cores busy. Its tasks run outside the calls that the timeline records, so it has no table yet.

The tail is the smallest of these.

## After the wide models, giants, text ids and the new admission

One run, at `7cb1ee12`, with the same command, seed and machine. None of those changes was aimed at this model's windows. **It still does not hold.**
It took 677,000 updates a second, against 590,000, so the stream would take **3.0 times the limit.** With the warm-up, both runs took 637,000, so we claim no gain. The yardstick was not run again.
Only 67% of reads had no stale row, against 81%. Acknowledgements took 0.7 s, and the slowest 1% took 4.6. All 30,045 rows that were checked were right.

Seconds 30 to 120 had 89 windows. The median took 799 ms, and the slowest 1% took 3.4 s. The host stole 29 s of CPU, and 10 s in the first run.

| phase | half done, ms | 90% done | last done | in kernels | of which waiting for a core | waking | behind one thread | out of work |
|---|---|---|---|---|---|---|---|---|
| rest | 23.7 | 23.7 | 23.7 | 0% | 0% | 0% | 100% | 0% |
| route | 44.3 | 44.9 | 47.1 | 25% | 6% | 3% | 69% | 3% |
| apply | 95.9 | 114.8 | 132.0 | 53% | 12% | 4% | 25% | 18% |
| layer 1 | 61.5 | 64.8 | 75.1 | 61% | 24% | 12% | 13% | 14% |
| layer 2 | 550.9 | 567.1 | 606.0 | 83% | 27% | 7% | 4% | 6% |
| publish | 23.2 | 27.5 | 31.1 | 39% | 12% | 5% | 38% | 17% |
| audit | 43.1 | 46.7 | 50.1 | 29% | 5% | 6% | 42% | 24% |
| snapshot | 35.1 | 39.5 | 44.7 | 62% | 19% | 5% | 17% | 17% |
| statistics | 5.1 | 5.1 | 5.2 | 0% | 0% | 0% | 98% | 2% |

Saving fell from 99 ms of a window to 45, and the tail is 8%. More reads were answered, and the threads waited for a core for 21% of the time, against 13%. Admission still swings, between 28,000 and 1.2M a second.

**What stands in the way** is the same: the first layer's refolds (279 ms, with no tail), the deltas' queues (229 ms, with a third of the threads' time lost), audits, and a load that is too dear.

## `flash-sale`, before the next round of tuning

One run, at `d4c60629`, of `graphtide-lab bench flash-sale --rig large --load-cores 8 --seconds 120`, with seed 3227256616, on the same Zen 5. A profiler ran for 8 s of it. **It does not hold, and is far worse than `steady`.**
It took 809,000 updates a second, and only 30% of reads had no stale row. A write showed after 5.5 s, and the slowest 1% after 18 s. All 28,852 rows that were checked were right, and no stale row was unmarked.
Loading took 432 s. The load used 8.5 cores, and was up to 23 s late, so the latencies say little. About a quarter of the refused writes were refused for memory.

| phase, in seconds 30 to 120 | half done, ms | 90% done | last done | in kernels | of which waiting for a core | waking | behind one thread | out of work |
|---|---|---|---|---|---|---|---|---|
| route | 77.0 | 78.0 | 81.0 | 31% | 7% | 2% | 64% | 2% |
| apply | 124.2 | 149.7 | 174.3 | 50% | 12% | 4% | 26% | 20% |
| layer 1 | 73.1 | 83.0 | 108.3 | 62% | 23% | 11% | 10% | 18% |
| layer 2 | 782.0 | 805.0 | 859.7 | 83% | 27% | 7% | 3% | 7% |
| publish | 25.6 | 29.5 | 32.9 | 46% | 13% | 5% | 36% | 13% |
| audit | 49.6 | 53.8 | 57.8 | 29% | 7% | 6% | 41% | 24% |
| snapshot | 32.3 | 35.4 | 39.6 | 60% | 18% | 5% | 19% | 16% |

The refolds took 408 ms of a mean window of 1,378, and the deltas' queues 333. The worker used only 15.2 of its 21 cores, while its threads waited for a core for 22% of their time.
Admission swung between 0 and 2.6M updates a second, and the lag reached 19 s. While it computed its first window, `status` called the worker hung.

## `steady`, after that round

One run, at `2b7093a4`, of `graphtide-lab bench steady --rig large --load-cores 6 --seconds 180`, with seed 2894229950, on the same Zen 5. The worker had 23 threads, on 26 cores that it shared with the log. **It does not hold.**
It took 966,000 updates a second, against 677,000, with two more cores and a longer run. So the stream would take **2.1 times the limit** of the first run, which was for 21 threads. The yardstick was not run again.
All 40,060 rows that were checked were right, and no stale row was unmarked. Loading took 171 s until rows were fresh, and the worker's memory peaked at 107 GiB.

| single requests, from when they were due | typical | slowest 1% |
|---|---|---|
| acknowledgement | 0.63 s | 2.5 s |
| from sending until visible | 1.8 s | 3.7 s |
| read | 22 ms | 839 ms |

96.8% of reads had no stale row, and 42,567 were refused. A celebrity put the worker 3.1 s behind. The load used 5.7 of its 6 cores, and sent its slowest 1% of reads 831 ms late, so the reads' tail is its own.

Seconds 30 to 180 had 178 windows, of about 820,000 updates. With its chores the median took 821 ms, and the slowest 1% took 1.4 s. The host stole 8 s of CPU.

| phase | half done, ms | 90% done | last done | in kernels | of which waiting for a core | waking | behind one thread | out of work |
|---|---|---|---|---|---|---|---|---|
| rest | 24.9 | 24.9 | 24.9 | 0% | 0% | 0% | 100% | 0% |
| route | 21.1 | 22.0 | 24.4 | 21% | 8% | 6% | 67% | 7% |
| apply | 85.5 | 92.2 | 102.8 | 62% | 20% | 4% | 24% | 9% |
| layer 1 | 61.9 | 66.3 | 78.4 | 62% | 32% | 12% | 12% | 14% |
| layer 2 | 454.4 | 462.7 | 483.3 | 90% | 29% | 4% | 4% | 3% |
| publish | 19.6 | 21.3 | 24.5 | 58% | 26% | 8% | 22% | 11% |
| audit | 21.1 | 23.7 | 26.1 | 23% | 10% | 6% | 55% | 16% |
| statistics | 4.7 | 4.7 | 4.9 | 0% | 1% | 0% | 98% | 2% |
| snapshot | 64.1 | 70.8 | 77.2 | 75% | 22% | 3% | 9% | 13% |
| all | 757.3 | 788.6 | 846.4 | 75% | 25% | 4% | 15% | 6% |

| the dearest kernels | half done, ms | 90% done | last done | in kernels |
|---|---|---|---|---|
| refolding the first layer's rows (`recompute`) | 245 | 246 | 247 | 99% |
| finding the last layer's deltas (`queue_pushes`) | 80 | 82 | 86 | 93% |
| applying them (`apply_queued`) | 65 | 68 | 74 | 89% |
| packing the snapshot (`_pack_stretches`) | 54 | 59 | 63 | 89% |
| changing lists (`_change`) | 42 | 47 | 50 | 89% |
| the last layer's outputs (`write_published_rows`) | 21 | 21 | 23 | 89% |
| freeing old lists (`_settle`) | 10 | 11 | 12 | 81% |
| appraising the last layer's nominees (`_appraise`) | 10 | 10 | 11 | 88% |

1. **The dataflow got under 13 cores.** Reads, the log and the rest of the worker took about 7, and 5 were idle. Its threads waited for a core for a quarter of their time.
2. **15% of thread time is behind one thread,** from a fifth. The tail is 7%. An audit takes about 60 ms, in two windows of five.
3. **The worker was near its limit on memory.** So each window waited about 25 ms for a measurement, which is the "rest". And a cache shrank in about ten windows' routing, which took 6 ms of the mean.
4. **A save never ended.** Packing a step took 2 to 5 ms while it wrote no edges, and then mostly 40 to 110. That led to [a defect of the rig](../a-large-window.md#a-second-pass), which the runs above presumably had too.

**What stands in the way:** the refolds and the last layer's deltas take 407 ms for 820,000 updates, and 1.5M a second would leave 547 for everything. The other 439 ms are spread over some hundred calls and the gaps between them.

## `steady`, on the release's engine

One run, at `5d39f1e6`, with the same command and machine, an hour later, and seed 1272107729. **It does not hold, and took far less: 572,000 updates a second.** 94.9% of answered reads had no stale row, and 140,673 failed.
All 40,036 rows that were checked were right. The celebrity's lag was 5.2 s, and loading took 227 s. The load filled its six cores and its reads were up to 22 s late, so the latencies say nothing.

We first feared a regression, since the arena, the writer and the read's lookups had all changed. But the host was busier: it stole 53 s of CPU against 8.
Kernels that had not changed were dearer for each update, and so were loading and the load's own processes. The seed also dealt ten giants, against four.

To tell, we ran both builds at once, on 16 cores each: `bench steady --rig large --shares 200 --rate 900k --load-cores 4 --seconds 45 --seed 77`. All 90,135 rows that were checked in each were right.

| | saved/s | fresh reads | read p99, ms | median window, ms | loading, s |
|---|---|---|---|---|---|
| `2b7093a4` | 633,000 | 95.1% | 26 | 702 | 79 |
| `5d39f1e6` | 634,000 | 94.0% | 68 | 681 | 83 |

So that pair shows neither a loss nor a gain in the rate, and the two full runs give the range that this machine does. It is one pair, at a fifth of the size, and does not explain the reads' p99. `flash-sale` has not run at full size since `d4c60629`.
