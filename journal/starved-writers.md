# Starved writers

**The problem.** The cure for [congestion collapse](congestion-collapse.md) kept the log busy, but some of a thousand writers waited 5 s and were
refused, while most waited 0.3 s. On real machines that began after 15 good seconds at 2.5M updates/s, and did not end. The servers' machines were 30 to 45% idle.

Four cores cannot run that load, and earlier trials on a saturated machine had shown nothing. So `tests/log/crowd.py` runs the real writers against a model of the log,
on a clock that jumps. It has one queue, a cost for each record and each byte, and stalls. At its first try it gave the shape of the real runs:
p50 0.32 s, p99 over 5 s, and 1.9% failed. **And its queue was nearly empty all the while.** The writers were holding themselves back.

## Four causes

| what we saw | change |
|---|---|
| Every window was multiplied by the same factor, so nothing evened them out. With the latency near its target they wandered, and a writer at the floor sent less than it was given. | A small window puts up with more queueing: 0.1 s at 512 KiB, and 0.25 s at 4 KiB. Swift does the same. |
| A commit waits for a cut, and a cut waits in the same servers as a record. Adding the two latencies counted one queue twice. | The longer of the two counts. |
| After a stall of 1 s, each writer rested for up to 4 s beside an idle log. A rest was a multiple of one latency, and better news did not end it. | A writer has one rest, which each answer replaces. It grows only while the log stays slow. |
| During the stall each writer sent four or five small records. Each timed out, was stored again, and had its own rest. | In a large crowd, a record that is not full waits until the last is answered, as in Nagle's algorithm. So a slow log gets fewer records at once. |

## In the model

A thousand writers for 30 s, at 2.5M updates/s unless it says otherwise. The figures are the p99 in seconds, and the writes that failed.

| the log | before | after |
|---|---|---|
| healthy | 0.21 | 0.21 |
| stalls once for 0.3 s | 2.1 | 0.6 |
| stalls once for 1 s | 3.4 | 1.6 |
| stalls 25 times, for 80 ms on average | 1.4 | 0.5 |
| appends take 60 ms, and it stalls once for 0.6 s | 4.7, and 0.6% | 1.3 |
| can take only 7,700 records a second | over 5, and 3.0% | 0.6 |
| can take only 3,300 | over 5, and 17% | over 5, and 8% |
| at 1.5M: slow, and stalls 15 times, for up to 0.6 s | over 5, and 1.9% | 1.5 |
| can take only 30 MB/s of the 64: MB/s saved, and the longest wait of a cut | 24, and 0.40 | 27, and 0.32 |

## On one machine

`benchmarks/log_alone.py --writers 1000 --rate 10000 --kilobytes 1.285 --seconds 30 --processes 2 --workers 0 --snapshot-every 12`, with the
writers and all three log nodes on four cores. That is about all that they can take, and much of the median is the writers' own processes.

| | p50 | p99 | failed, of 300,000 |
|---|---|---|---|
| before, two runs | 1.0 and 0.8 s | 5.3 and 3.8 s | 4,355 and 186 |
| after | 0.8 | 1.6 | 0 |
| two earlier versions of the change | 1.0 and 0.9 | 2.4 and 1.5 | 0 and 0 |

With the log's readers on those cores too, the load did not fit. Then 2,789 writes failed instead of 19,007, and the p99 rose from 5.7 s to 6.8.

## On real machines

Three log machines of 8 cores, and a thousand clients that offered 2.5M updates/s. **It did not hold, before or after.** The versions took turns on one log, for 25 s each.
The host took 16 to 22% of one log machine's CPU throughout. The figures are ranges over the four machines of writers.

| clients | saved in the middle 15 s, updates/s | p50, s | p99, s | failed, of 1.25M |
|---|---|---|---|---|
| before | 2.0M | 1.7 to 2.2 | 5.1 | 14% |
| after | 2.5M | 0.6 | 4.9 | 1.1% |
| before | 1.9M | 2.5 to 3.6 | 5.1 | 20% |
| after | 2.0M | 1.6 to 3.2 | 5.1 | 11% |

In a run of 180 s on other machines, with the change, the host took 34% of the order stream's leader. About 1.2M were saved, half of the writes failed, and the p99 was 12 s.

With 136 clients at 1.5M, nothing failed. The p99 was 1.1 to 1.2 s after, and 0.26 s before. But the first was on a new log, in [cold memory](why-acknowledgements-failed.md), and we have only that pair.

So the writers' unfairness was real, and was not the only limit. The log's machines were 26 to 52% idle, and the sequencer used at most two thirds of a core.
In both logs the robbed machine led a stream, the order stream or a shard, and was never called unfit: nothing looks for a node that is short of CPU. Every write waits for the order
stream's leader, a third go to each shard, and a third of the clients talk through each server. We would next have writers prefer the quicker shards, and treat stolen time as a fault.
Neither has been tried, so that it is the cause is a guess.

## What did not work

None of these was committed.

| tried in the model | result |
|---|---|
| Only letting each rest be twice the last | Nothing, after a stall. Five records timed out together, and doubled it five times. |
| Everything but the larger target for small windows | Up to 5.5% still failed. That was the main cause. |
| Rests that grow equally slowly for all sizes | A thousand writers of 40 KB batches queued 4.4 s at their start, against 1.8. Growth is now in proportion to the record's size. |
| Smaller steps of the window | No clear gain. |

## The price

A log that is offered far too much now keeps a longer queue. In the simpler model of `test_congestion.py` its median rose from 0.15 s to 0.25, and that test's
limit on the median from 0.2 to 0.3. Its limit on the longest wait, which is what loses a sequencer, is the same. A healthy log is no faster than before.

`log_alone`, which made figures in this entry, [has been removed](one-lab.md#what-was-removed).
