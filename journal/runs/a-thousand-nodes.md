# The run for 1,000 machines, on 500

## The question, written before the run

Do four replicas of 240 workers of one core hold 150,000 updates and 4M ids a second for ten minutes, with TLS and every default? Do they hide a lost machine, one that is cut off, and a celebrity? What is the highest load that holds?
Only so many real machines can say. A window waits for the slowest of 240 hosts, and a read is stale only if all four replicas are. [The rehearsal](four-replicas.md) had 17 in each, and [the stand-ins](../one-log-for-a-fleet.md) computed nothing.

**The prediction.**

| | |
|---|---|
| loading | Rows are fresh within 5 minutes after the nodes start. |
| windows | About 0.5 s, of which the mean machine computes a fifth. The median lag is 1.0 s. |
| `steady` and `flash-sale` | Single replicas are stale for 5% of the time. One chance in two that no read is marked. |
| their p99s | 200 ms for acknowledgements, and 110 for reads, where the limits are 250 and 100. One chance in four that all limits are met. |
| a machine is destroyed, and another cut off | Both replicas are fresh again within 60 s. Two chances in three that no read fails or is marked. |
| a celebrity of 6M arcs | The replicas that go first are stale for 2 s, and the others hide that. |
| 360,000 updates and 9.6M ids | All are saved, and over 99% of reads are fresh, but the reads' p99 is missed. |
| answers | Every checked row is right. |

**Only 500 machines could be had,** so before the workers were started the run became two replicas of 240, each with twice the reads. The two faults must then come one after the other.
We now give one chance in five that no read is marked in ten minutes, and one in ten that all limits are met. During a fault the other replica is alone, so we expect a few marked reads then.

**No load held on those, so the same machines were loaded again,** as four replicas of 120 with half the graph and half the load. The question: do four replicas hide the robbed hosts, where two did not?
Written while it loaded: over 99.5% of reads are fresh, both faults are hidden, and both p99s are missed.

## The runs

**No run held, at any load. None of 135,862 checked rows was wrong.** No stale row was unmarked, no position went backwards, and no audit failed.

The code was `e70e8488`, with TLS and every default, on virtual EPYCs behind a tunnel that uses their cores. There were 485 machines of one core and 4 GiB, and 15 of 8 cores: three for the log, and 12 for the load and the relays.
The log had the three that had lost least to their hosts over six minutes. The limit of 500 left no choice of load machines. It cost 491 core-hours, and 14 more for 31 machines that we had started before we knew of that limit.
Rows were fresh 186 s after the nodes started, and 147 s with the second graph.

We went on although [the rehearsal on one machine](../one-log-for-a-fleet.md#the-rehearsal-on-one-machine) missed its limit on a worker's upkeep. These are all the runs, in order, each made once. [`fleet-500.csv`](../../benchmarks/results/fleet-500.csv) has more columns.
Once `steady` had missed by far, we cut it short, and ran no `flash-sale` on two replicas. We stepped down by hand, and never up.

| | seconds | updates/s: offered, saved | ids/s | ack p50 / p99, ms | read p50 / p99, ms | lag p50 / max, s | fresh reads | failed reads |
|---|---|---|---|---|---|---|---|---|
| **Two replicas of 240,** 72M vertices and 1.44B edges | | | | | | | | |
| `steady` | 106 | 150,000, 102,000 | 3.6M of 4M | 476 / 3,962 | 1,555 / 37,175 | 4.3 / 13.5 | 22% | 32,324 |
| | 30 | 37,500, 35,300 | 1M | 198 / 2,715 | 453 / 18,897 | 2.1 / 7.0 | 65% | 777 |
| | 30 | 150,000, 99,900 | 200,000 | 598 / 2,911 | 72 / 1,408 | 2.3 / 5.5 | 77% | 0 |
| ¹ | 30 | 37,500, 31,900 | 200,000 | 141 / 3,090 | 50 / 994 | 1.7 / 6.0 | 88% | 0 |
| ¹ | 30 | 37,500, 23,800 | 1M | 536 / 4,206 | 2,075 / 35,371 | 2.7 / 7.9 | 44% | 2,306 |
| two faults and a celebrity¹ | 190 | 15,000, 11,200 | 400,000 | 257 / 3,481 | 284 / 13,208 | 2.3 / 8.8 | 48% | 580 |
| clients changed to take no detours¹ | 30 | 37,500, 23,600 | 1M | 159 / 3,623 | 99 / 592 | 1.9 / 6.3 | 75% | 0 |
| almost no reads | 30 | 150,000, 46,100 | 5,000 | 610 / 3,962 | 31 / 316 | 2.2 / 6.8 | 82% | 0 |
| each client changed to take one kind of detour¹ | 24 | 37,500, 36,000 | 1M | 152 / 457 | 94 / 495 | 1.3 / 2.4 | 99.0% | 3 |
| **Four replicas of 120,** with half that graph | | | | | | | | |
| `steady` | 300 | 75,000, 68,100 | 2M | 118 / 2,433 | 73 / 2,247 | 1.4 / 8.7 | 94.5% | 12,850 |
| `flash-sale`, cut short | 110 | 75,000, 68,500 | 2M | 295 / 3,029 | 558 / 8,111 | 2.3 / 7.7 | 57% | 8,748 |
| `steady` | 40 | 37,500, 36,000 | 1M | 85 / 149 | 47 / 114 | 1.1 / 2.1 | 99.96% | 0 |
| | 40 | 15,000, 12,000 | 400,000 | 86 / 185 | 42 / 156 | 1.0 / 2.2 | all | 0 |
| two faults and a celebrity | 140 | 37,500, 36,000 | 1M | 91 / 536 | 53 / 12,442 | 1.2 / 4.1 | 99.1% | 963 |
| `flash-sale` | 180 | 37,500, 35,400 | 1M | 98 / 1,262 | 54 / 2,557 | 1.2 / 6.4 | 96.9% | 247 |

1. Readers slept 8 ms at a time, instead of 3.

Batches have a whole number of updates, so 36,000 and 12,000 are all that was sent. A read's p99 of many seconds is mostly the time by which it left late, from a full load machine.

| | two of 240 | four of 120 |
|---|---|---|
| A machine is destroyed: a spare has its place; its replica is fresh | 17 s; about 75 s | 16 s; 47 s |
| reads meanwhile | Half were stale before it too. | About 19,000 were stale, and 963 failed, nearly all within 25 s |
| Another is cut off | 16 s; 71 s | 18 s; 47 s |
| reads meanwhile | | 236 were stale, and none failed |
| A celebrity of 6M or 3M arcs gets new features | 46,074 stale reads in 10 s, as before it | 472, in one second |

Those times are from when each fault was ordered, which took 3 s to show. A spare needed 4 to 8 s to fetch its snapshot, and 3 to 9 s to replay. Rebuilding took 12 to 22 s.
Three times a second spare went for the same assignment within a second, lost, and restarted. Once a worker was replaced for losing packets, in the last run.

## Where the time goes

The better replica of 240 in the first run, in ms, as means over its 75 windows. One began every 1,465 ms. A machine has *finished* a phase after its own time in it, without its waits for peers.

| phase | half had finished | 90% | the last | the mean machine computed | sent and received | waited for a core | for peers |
|---|---|---|---|---|---|---|---|
| route | 18 | 32 | 166 | 7.7 | 3.0 | 11 | 481 |
| apply | 5.1 | 12 | 93 | 3.9 | 0 | 3.3 | 1 |
| layer 1 | 27 | 48 | 319 | 14 | 2.5 | 16 | 251 |
| layer 2 | 243 | 346 | 863 | 82 | 23 | 152 | 400 |
| publishing and chores | | | | 6.2 | 0 | 4.7 | 0 |
| **the whole window** | **307** | **448** | **1,201** | **114** | **28** | **188** | **1,133** |

The limit for this code is the 142 ms that a machine computes and sends, and a window took ten times that. The mean machine was 42% busy: 0.22 of its core for the worker, and 0.15 for the tunnel.

| the whole window, in ms | a window every | half had finished | the last | of the tail: its host, its own core | looks at which it was stale |
|---|---|---|---|---|---|
| 240 workers, at 150,000 updates/s | 1,465 | 307 | 1,201 | 32%, 64% | 80% |
| | 2,308 | 499 | 1,894 | 54%, 46% | 84% |
| 240, at 37,500 with few reads | 723 | 87 | 543 | 80%, 20% | 33% |
| | 1,110 | 114 | 784 | 92%, 8% | 67% |
| 120, at 75,000 | 632 | 138 | 411 | 59%, 33% | 20% |
| | 744 | 156 | 462 | 81%, 13% | 38% |
| | 951 | 181 | 703 | 96%, 3% | 61% |
| | 1,508 | 288 | 1,194 | 74%, 26% | 88% |

## Why it missed

- **The hosts.** Over a run, the median worker lost 2 to 8% of its core. But 4 to 15% of them lost over a quarter, and the worst 42 to 62%. So every replica had some, and the last machine took three to seven times as long as the median. With almost no reads, two replicas were still stale, and saved a third of the writes.
- **Choosing machines helps, but not for long.** For the second graph `slowness` knew 20 minutes of each host's past, and it put the four replicas in the right order. Yet ten minutes later the best had a machine that took seven times the median.
- **Clients that go round their relays probably make it worse.** A slow worker looks like one that the relays cannot reach, so each of 240 clients links to it. The load machines then filled up, at any rate of reads from 400,000 ids a second.
  With detours taken out of the clients, their packets fell from 51,000 to 28,000 a second, and the reads' p99 from 35 s to 0.6. That is one pair of runs, five minutes apart. With either kind of detour alone there was no collapse, but replica 0 was mostly fresh then. **We have not mended this.**
- **Twelve load machines were too few.** A relay's cost goes by its workers, and not by ids: with 60, it took 0.37 of a core for 4,000 ids a second. Relays and the tunnel took about 2.5 cores of each machine before any client did.
- **Pacing refuses writes that are not the cause.** Windows were long for lack of one machine's core, and at 15,000 updates a second over a fifth of the writes were still refused.
- **Starved relays still refuse reads.** The failures that we looked at among four replicas were all of that kind.
- **The log was not the cause.** Each node used 2.6 to 3.0 of its 8 cores. The sequencer moved three times: once while the first fleet was logging in, and twice 2 s before a run began, as its clients started. We do not know why.

## What we got wrong

We predicted windows of 0.5 s and a lag of 1 s, from a model whose hosts differ by 27%. It lacks the tail: the worst of 240 matters, and not the spread. Four replicas hid much of it, but 94.5% is far from the 99.5% that we predicted, and the lost machine was not hidden.
We chose the log's machines with care, and they were never short.

`plan` gives these workers 2.0 and 1.9 GiB, where their machines peaked at 2.7 and 2.5. Its traffic was within 22%. **Its memory has not been fitted again,** so for small machines it recommends too few.

## What to try next

1. Let a relay tell its clients that it cannot reach a worker, and allow a detour only then.
2. With three or more replicas, replace a worker that its host has starved for a minute. Many such spells lasted for minutes, and a takeover took 47 s.
3. Give a slow worker's reads to another replica before its own is stale. Waiting for its own core was up to 64% of the tail.
4. Use fewer and larger workers, or cores that no other tenant shares. Nothing here shows what the code does on those.
