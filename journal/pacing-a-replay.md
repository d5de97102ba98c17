# Pacing a replay

## The problem

When a machine of 931 was destroyed, its 58 log readers replayed 3.5M batches. Meanwhile the sequencer changed three times, the log's
nodes dropped their connections to each other, and acknowledgements took up to 8.6 s ([the run](runs/many-machines.md#events)).

Each log reader had a bound, but their sum had none. Every log reader reads every cut, and asked for 4 MiB of them at once: up to 232 MiB in
all. Each also had about 240 requests for record batches in flight. An answer that took over 0.1 to 0.3 s was asked for again, while the
server still had the first to send. And a standby takes over after 0.45 to 0.65 s without a cut.

## Options

`benchmarks/replay.py` has 58 log readers replay 160,000 batches of 512 writers, while 800 more are written each second. To make the log the
bottleneck, its three nodes share one core:

    python -m benchmarks.replay --writers 512 --rate 8000 --kilobytes 0.2 --backlog 20 --seconds 22

The machine was busy with other work. Each row is two or three replays, and its sizes are for all log readers together. The options are in `d1b9a3b`.

| | replay, s | requests in vain | changes of sequencer | longest gap between cuts, s | slowest acknowledgement, s |
|---|---|---|---|---|---|
| **The writes come from 512 connections** | | | | | |
| 8 MiB of cuts, record batches as before, timeouts that follow latency | 5 to 8 | 8,100 to 12,900 | 5 | 1.55 | 9.9 |
| 8 MiB of each, fixed timeouts | 9 to 14 | 2,800 to 9,500 | 1 | 0.83 | 6.3 |
| 8 MiB of each, timeouts that follow latency | 8 to 12 | 1,600 to 2,700 | 0 | 0.80 | 5.0 |
| and a rest of three times each slow answer | 12 to 19 | 1,000 to 3,100 | 0 | 0.53 | 5.8 |
| **From 16, as in the script now** | | | | | |
| before | 49 to 52 | 10,000 to 10,600 | 0 | 46 | timed out at 20 |
| 8 MiB of each, timeouts that follow latency | 10 to 13 | 960 to 2,300 | 0 | 0.32 | 2.1 |
| 4 MiB of cuts and 2 of record batches, likewise | 14 to 20 | 230 to 370 | 0 | 0.36 | 1.0 |
| **4 MiB of each, and 0.5 s for an old record batch** | 9 to 14 | 18 to 71 | 0 | 0.25 | 0.9 |

Before, no sequencer at all was heard until the replay was nearly over. With pacing the replay is also four times as quick.

We chose fixed shares and a fixed timeout, which have no state and read no clock. A timeout that follows latency would stay long after
a stall of the worker's own, and then slow its next failover. The share of record batches applies only to cuts over 1 s old, so a log reader that
keeps up fetches as it did.

**The price** is paid where the log has room. Eight log readers replayed 540 MB of large batches, from log nodes with a core each, in 1.2 to 1.5 s
instead of 0.8. The slowest acknowledgement fell from 0.19 s to 0.07.

## What we got wrong

We first tried to reproduce it with 90,000 batches and a core for each log node. The replay took 4 s and deposed nobody. Then we took the
cuts for the whole cause, but bounding only them left the most changes of sequencer of any row.

## Left

None of this has run on separate machines. The bound is for each replica, so two that replay at once ask for twice as much. It keeps the servers' queues
short, but does not keep their cores idle: a log that has no room for its own traffic is still slowed by a replay.
