# A thousand writers

One writer for each share sends 30 updates every 20 ms. At 1,000 shares that is 50,000 batches a
second, but only 37 MB. Each was a record of its own, with its own commit, and every worker read every
cut and probed the sequencer. With 256 writers and workers on one machine (`9a74126`), acknowledgements
took 389 ms at p99, and batches took 2.9 s to reach the feeds.

## The budget

On paper, at 1,000 shares and 200 us a message. Three log nodes have 24 cores.

| between the log and its clients | messages a second, before | cores | now, a client for each writer | cores |
|---|---|---|---|---|
| storing and committing | 200,000 | 40 | 33,000 | 6.7 |
| fetching batches | 100,000 | 20 | 17,000 | 3.3 |
| cuts | 25,000, and 2.7 GB | 24 | 1,550, and 27 MB | 0.5 |
| probes | 20,000 to 50,000 | 4 to 10 | 640 | 0.1 |
| watching the membership | 2,000,000 | 400 | 400 | 0.1 |

This entry is about the first row. [The others](a-thousand-workers.md) are about workers.

## Record batches

| way | verdict |
|---|---|
| send batches together, as separate records | What we had. It shares packets, but not records, commits or fetches. |
| **one record and one commit for what a client has ready** | Chosen. No new process, and no new way to fail. |
| relays that pack many clients' batches | Not built. A batch would still cost two messages, only elsewhere. The gateway, or any process whose writers share a client, has the same effect. |
| several sequencers, by writer | Not needed: see below. |

Only the sending is shared. Each write keeps its own identity, outcome, retries and withdrawal, so the
[argument for exactly once](ordering-writes.md) stands as it was. If a record batch's claims reach the
sequencer in two commits, the second is told that the record batch is missing, and is stored again.

We expected to have to vectorise the sequencer. Its decisions take 3.7 us a batch, and the whole
process 0.3 to 0.5 of a core at 50,000 a second. Its memory was the problem: 8,192 remembered writes of
1,000 writers are about a gigabyte of dictionaries. Cuts and the sequencer state now hold *runs* of consecutive
sequences, the sequencer state in arrays: 35 MB, which is encoded for a checkpoint in 25 ms.

## On separate machines

`benchmarks/log_alone.py`, with three log nodes of 8 cores, four machines of writers, and one with the
log readers and tree nodes of 256 or 1,000 workers. There was no dataflow. Batches are 750 bytes. These are
single runs of 16 to 30 s, on virtual machines whose speeds differ. *Slow* disks are loop devices.

| batches a second | clients | disks | shards | hold | acknowledged, p50 / p99 |
|---|---|---|---|---|---|
| 13,200 | 264 | slow | 3 | 66 ms | 660 / 1,330 ms |
| 13,200 | 264 | slow | 12 | 66 ms | 85 / 142 |
| 13,200 | 264 | plain | 3 | 66 ms | 77 / 123 |
| 13,200 | 264 | slow | **3** | **110 ms** | 101 / 170 |
| 50,000 | 1,000 | slow | 3 | 110 ms | 1,550 / 4,550 |
| 50,000 | 1,000 | slow | 12 | 110 ms | 201 / 900 |
| 50,000 | 1,000 | plain | **3** | **110 ms** | 125 / 275 |
| 50,000 | 1,000 | plain | 6 | 110 ms | 115 / 204 |
| 50,000 | 136 | plain | 3 | 50 ms | 68 / 110 |
| 50,000 | 136 | slow | **3** | **68 ms** | 77 / 130 |

Bold is what the code does now. We had budgeted for CPU, and that was the wrong guess: in the first row
half of each log node's cores were idle. Faster disks cured it, and so did more streams or fewer
records, so we take the wall to be the sync that each record gets in its stream. The hold now aims at
2,000 record batches a second, not 4,000.

So 250 shares hold with a client for each writer. 1,000 hold if about eight writers share a client.
With a client each they miss 250 ms narrowly on plain disks, and badly on slow ones. Six shards met the
limit in one run. We kept three: each shard is a Raft group that every small cluster would have to
elect, inspect and repair too, and all our fault runs were made with three.

In the last row's setting we cut the power of the active sequencer's node. No write failed. The slowest
took 2.1 s, and the oldest proof of freshness reached 2.5 s, so rows would have been marked briefly.

## Never acknowledging a damaged batch

The sequencer used to believe the checksum in a record's header. A batch damaged between the client and
the shard was acknowledged, and then skipped by every reader. JetStream does not report a hash of what
it stores, so somebody has to look at the bytes.

| way | verdict |
|---|---|
| the writer reads its record back | Not built. Two more messages and a round trip for each record batch, and readers would still need a rule for writers who skip the check. |
| **shards announce whole records, and the sequencer hashes them** | Chosen. No more messages, and readers never skip for a checksum. |

The price is that every byte passes through one process. It used 0.14 to 0.22 of a core at 72 MB/s (0.10
to 0.12 before), and 0.48 at 200 MB/s, where the servers themselves are past their limit.

## Eight writers

On one busy machine, before and after, three runs each. These are ranges.

| 400 batches a second | servers' cores | acknowledged, p99 |
|---|---|---|
| 750 bytes, before | 0.88 to 1.15 | 73 to 98 ms |
| after | 0.88 to 1.09 | 77 to 97 |
| 90 KB, before | 1.67 to 2.30 | 103 to 116 |
| after | 1.58 to 1.70 | 96 to 97 |
| 180 KB, before | 2.76 to 3.26 | 120 to 296 |
| after | 2.10 to 3.91 | 151 to 421 |

The last tail may be worse. The runs are too noisy to tell, and the rated load is a fifth of that volume.

`log_alone`, which made figures in this entry, [has been removed](one-lab.md#what-was-removed).
