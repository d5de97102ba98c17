# What a window costs one of 950 workers

## The problem

Among 125 workers a window took 0.36 s however little it carried. Most of that is waiting for the slowest machine, so a millisecond of one worker's CPU counts four or five times.
Our benchmark of one worker had no sockets, and left out carrying. It now has 60 TCP links to made-up peers, behind a link of 250 MB/s. Each hop's messages arrive over 40 ms.

With that, an almost empty window took 51 ms of CPU. Only 16 ms of it had shown with all workers in one process, where caches stay warm. The worker woke 110 times, and went through its Python loop for nearly each of 180 messages.

## The roofline

At 400,000 updates a second, a window of 0.45 s brings 174,000 hidden rows. Each costs six cache misses and its decoding, which we measured as 100 ns: 17 ms. Other kernels take about 14 ms,
and system calls 7. So without Python it would take under 40 ms.

## The changes

1. **A worker's standing is a broadcast.** It had been a table with a row for each worker, 114 kB in each hop. And tables are cut and joined as plain bytes, with NumPy called once for all messages.
2. **Chunks are unpacked together,** 384 kB at a time, on one core too.
3. **A pass of the pump ends only when a hop has ended,** or so many bytes have come. And while messages are arriving, it waits for only one of a hop's silent links, for up to 20 ms.

| in that window, on a busy machine | runs | CPU, ms | wall time, ms | context switches | kB in |
|---|---|---|---|---|---|
| 0.3.0 | 4 | 76 to 82 | 260 to 266 | 86 to 101 | 4,373 |
| with 1 | 1 | 76 | 262 | 97 | 4,258 |
| with 1 and 2, at 512 kB | 1, which others disturbed | 79 | 272 | 91 | |
| with all three, at 512 kB | 4 | 56 to 70 | 271 to 283 | 26 to 29 | |
| **and for only 2 ms while frames are large** | 2 | 63, 67 | 268, 269 | 46, 47 | |

So the gain is the third's, and neither of the others showed by itself. With the second-last row's code, the almost empty window took 27 ms in place of 51, and one with a celebrity's new features 172 in place of 218.

100 real workers, with jitter and stalled links, have only 18 peers each. By turns, three times, a window took each of them:

| | CPU, ms | context switches | kB in |
|---|---|---|---|
| 0.1.0 | 15.0 to 16.7 | 20 to 22 | 62 |
| 0.3.0 | 15.8 to 17.5 | 20 to 22 | 62 |
| now | 13.5 to 15.0 | 18 to 21 | 53 |

They shared four cores with each other and with other programs, so wall times said nothing. All ended with a lone worker's bits.

## What we got wrong

We argued that waiting for one link loses no time, since the hop cannot end before it. But the other links' rows then wait too, and their work falls after the last arrival. That made a window 10 ms longer.
It is still 5 ms longer than in 0.3.0 for a worker that has time to spare. We accept that, since the worker that all wait for has none. **No fleet has confirmed it.**

## Chores

The pauses that caused most stale reads among 931 had been [mended since](chores-in-slices.md). On this worker an audit takes 4 to 6 ms, a step of a snapshot 1 ms and at most 10, and the statistics 1.
Three steps still grew with the graph:

| step | now | before, now |
|---|---|---|
| Finding an audit's stripe read every id. | One pass lists a 64th of the vertices, and is spread over the audits before. | With 31M vertices and 4,096 stripes, 10.5 ms and 1.6; the very first takes 31. Among 950 it gained nothing, since runs of mirrors were skipped already. |
| Counting edges read every flag. | It counts 4M numbers for each core again, and keeps the other counts. | 2 ms and 1 |
| The survey for vertices to split looked at every hub. | It looks at those that changed. | Too little to time, among 950 |

## Left

A window still has three rounds of 60 messages. Only log readers have records for the first, but every worker's standing travels with it, and recovery rests on that.
