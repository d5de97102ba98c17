# What the log costs

The log shares ten cores with eight workers, so what it takes comes out of the rated load. The first
version took 2.3 cores for 400 batches a second of 10 KB, which is only 4 MB/s.

All figures are from `python -m benchmarks.log_alone`: eight writers, eight feeds with their probes,
and the three servers together. They are single runs of 8 to 15 s on a virtual machine that others
were loading, and the same run varies by 20%. Waking an idle core costs more here than using a busy
one, so compare only within a table.

## Not the bytes

We expected copying and fsync. A profile at 10 KB put fsync at 9%, and Go's scheduler, its monitor
thread and their futexes at about 40%. A batch is about twenty small messages between processes, and
each wakes two or three threads.

| on 22 cores | 10 KB | 90 KB |
|---|---|---|
| `GOMAXPROCS=10` | 2.31 cores | 2.86 |
| **`GOMAXPROCS=2`** | 1.91 | 2.58 |
| and `GOGC=400` | | 2.62 |
| and `GOGC=25` | | 2.72 |
| and `GOGC=off`, `GOMEMLIMIT=300MiB` | | 2.86 |

The collector, our second guess, does not matter. `GOMAXPROCS=1` saved a tenth more, doubled the
latency at 10 KB, and at 180 KB writes timed out. A `GOMAXPROCS` in the environment overrides ours.

## Fewer wakings

The count of the servers' reads and writes is steadier than their CPU.

| 4 MB/s, on 10 busy cores | cores | calls a second | acknowledged, p50 |
|---|---|---|---|
| cuts up to 20 ms apart | 1.40 | 22,500 | 26 ms |
| cuts 40 ms apart | 1.56 | 23,400 | 36 ms |
| **and each writer sends its batches in groups, every 50 ms** | 0.82 | 12,400 | 68 ms |
| a third as many batches, three times the size | 0.84 | 11,300 | 33 ms, before any wait to fill them |
| 8 batches a second | 0.21 | 3,300 | 10 ms |

Fewer cuts alone bought nothing. The fourth row stands in for packing several batches into one
record, which would have changed the log's format and how batches are shared among workers. Merely
sending them together, to one shard, does as well: they share their packets, their Raft entry and
their fsync. (That holds for eight writers. For [a thousand](a-thousand-writers.md) we pack after all.)

Holding a batch is free only for a caller who is not waiting for it. So a writer groups only while its
writes overlap, come by their own clock, and the sequencer reports other writers at work
(`log/flow_control.py`). A lone writer, or one that waits for each answer, is never held.

## Now

| batches | servers | sequencers | watchers | a feed | acknowledged, p50 / p99 | in every feed, p99 |
|---|---|---|---|---|---|---|
| 8/s of 1 KB | 0.22 cores | 0.04 | 0.07 | 0.02 | 9 / 21 ms | 22 ms |
| 400/s of 10 KB | 1.02 | 0.12 | 0.07 | 0.06 | 56 / 100 ms | 103 ms |
| 400/s of 90 KB | 1.63 | 0.11 | 0.06 | 0.06 | 70 / 123 ms | 139 ms |
| 400/s of 180 KB | 2.25 | 0.10 | 0.07 | 0.07 | 85 / 171 ms | 197 ms |

That is 18 ms of CPU for each MB, and the profile of it is flat: each byte is written six times, to a
Raft log and a stream on each node. Batches are immutable and need no order, so a writer could store
them itself in two unreplicated streams, and write each byte twice. We did not try it. It would make
restoring a lost node's copies our job.

`log_alone`, which made figures in this entry, [has been removed](one-lab.md#what-was-removed).
