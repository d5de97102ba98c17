# Three hundred writers

**The problem.** With the log on two cores, acknowledgements' p99 was 1.5 s for 300 writers, at a rate that 9 writers get in 0.11 s. [Packing](#packing-in-the-sequencer) mends that on quiet cores.

Figures are from `graphtide_lab.micro.many_writers`: runs of 6 to 8 s on a shared Xeon, with 3,000 batches of 30 edges a second.

## The cause

The log's cost follows its records, and each writer needs its own.

| writers | records a second | servers' cores | sequencers' | p99, ms |
|---|---|---|---|---|
| 9 | 175 | 0.48 | 0.14 | 98 |
| 90 | 833 | 0.99 | 0.23 | 171 |
| 300 | 1,549 | 1.17 | 0.28 | 944 |

The log nodes' other processes take 0.3 cores more, even when idle, so two cores are full. The servers' profile is flat: syncs are 11%, and workers' fetches 4%.
To meet 250 ms, 300 writers must send about 1,500 records a second. Two rules made it worse. One slow answer made a writer hold its batches for 0.5 s. And a stream with two batches in each record kept ceasing to count as a stream.

## What we tried

| p99 in ms, alternately | before | hold grows by 3 s for each second of a commit beyond 80 ms, and slow streams stay grouped |
|---|---|---|
| two cores | 743, 1,186 | 451, 408 |
| two cores, with other work on them | 1,358, 777 | 2,144, 1,693 |
| three cores, 5,000 batches a second | 246, 280 | 328, 296 |

None of this is in the tree: it is `cbb61794` and `d582dc1d`. The last row is worse, so that code stretches only beyond 125 ms, and never holds longer than it did. **That form was measured only in the model** of `tests/log/crowd.py`.
There, with 17 batches a second from each writer, p99 fell from 546 to 325 ms. Keeping slow streams grouped, by itself, took 242 to 198 ms at 10 batches a second.

Beyond 500 writers the old rule stays. With the new one, a thousand writers lost writes in the model, and cuts queued for 0.50 s where the test allows 0.45. The old rule meets that limit with only two seeds of eight.

## Packing in the sequencer

| where many clients' batches could be packed | verdict |
|---|---|
| a service that only stores them, after which each writer commits | Not built. It leaves four messages for each batch, and several commits would share one record. |
| the proxies | Not built. Admins do not pass through them. |
| **the sequencer, which is sent the batch with its commit** | Chosen. It is two messages for each batch. The leader sees one ordinary commit, and nothing stored changes. |

A writer does that if it is one of over 32, and sends at most 20 batches a second, of up to 4 KiB. Streams pack their own, and would only move their bytes through one process.
A pack has one age for all its claims, so each claim's own age is judged when it arrives. A pack that is paced is given up, and its writers store their batches themselves.

**We had missed half of the cause.** With only 150 batches a second, 300 clients still cost the servers 0.96 of a core. Each looked at three prefixes of the registry twice a second, in case an announcement was lost.
They now space that by the sequencer's count of writers, up to every 4 s. That took it to 0.73 within their first 13 s, during which the interval is still growing.

These are with the log on two cores of a busy machine. The worker and the four load processes shared two more, which were full, so they overstate every p99.

| 300 writers, p50 / p99 in ms | |
|---|---|
| before | 165 / 753, 625 / 2,925, 900 / 2,811 |
| packs every 10 ms, by turns with those | 39 / 153, 106 / 689, 48 / 295 |
| and fewer looks at the registry | 44 / 186, 62 / 1,110, and once 839 with 5,418 failed writes |
| packs every 20 ms, rates judged over 32 writes, and three tries before a writer stores for itself | 99 / 572, 47 / 650 |

We take the collapse in the third row to be writers that fell behind, looked like streams as they caught up, and went back to records of their own. The last row is meant to prevent that.

**On a quiet EPYC, that last code had p99s of 90, 58 and 67 ms,** and medians of 25 to 30. The log had two cores, and the worker and the load had their own. We did not run the old code there.

## Losing one of three copies

`bench steady --shares 2 --scale 0.5 --replicas 3 --cores 1 --fault worker`, once at each rate. At 333,000 updates and 1.33M ids a second the workers use 2.96 of their 3 cores, which we take for the capacity.
At 60% of that, a kill failed no read and marked none, and read p99 was 17 ms.
