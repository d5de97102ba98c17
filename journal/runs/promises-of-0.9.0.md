# The record of 0.9.0

A model that had not written the code made it at `f30b7ca1`. After that, only the first line of `status` and the reading of comments above edge lists changed. [P24 was mended](../bugs/status_does_not_say_degraded_while_replicas_disagree.md), and its script passes.

No acknowledged write was lost or doubled, and no checked row was wrong. One promise, P24, is broken in the wording of `status`.
The script of [the check of 0.8.0](promises-of-0.8.0.md) ran unchanged to its end, in 1,055 s. Of its 37 directed checks, 35 held and 2 failed, both on P24. Nothing was unfinished.
Two of its records were then repeated in shorter form, each with all eight cores, to tell the product's faults from those of crowding.

## Records

| record | cluster | faults and commands | batches | rows checked | wrong |
|---|---|---|---|---|---|
| grid | typed fleet, TLS, 2 relays, 17 to 2 to 17 workers | 11: cuts, pauses, kills, an empty and an old disk, 2 resizes, a dump, all nodes killed | 7,962 | 529,268 | 0 |
| fleet | fleet without TLS, 2 replicas, a relay | 9: damaged packets, a kill, pauses, an empty and an old log disk, 2 resizes (one killed and run again), a rollout | 9,447 | 722,113 | 0 |
| copies | typed, 2 whole copies, mock S3, manual clock | 9: S3 down, rotten and flaky, all workers' disks emptied, a partition, a pause, the gateway restarted, a backup, two log nodes killed | 11,313 | 572,169 | 0 |
| resizes | typed, TLS, 2 replicas, on 3 cores | 4: a resize, and kills of a log node, a worker and the gateway | 4,707 | 381,997 | 0 |
| resizes, on 8 cores | the same | 9: kills, pauses, an empty log disk, 2 resizes (one killed and run again), a rollout | 7,872 | 359,611 | 0 |
| copies, on 8 cores | as copies | 4: S3 down and rotten, all workers' disks emptied, a partition | 5,018 | 262,801 | 0 |
| **all** | | **46** | **46,319** | **2,827,959** | **0** |

The worst error was 1.8e-6. "Typed" means types, attributes, attention, `within`, `latest` and Arrow, against PyG in float64.
One record, resizes on 8 cores, was compared at a random 990 of its 1,137 positions, and the others at all of theirs. Only compared rows are counted.

## Planted errors

All were caught. In each of the six records, a lost batch and a position turned back tripped all three rules that should: exact, never backwards, and fresh or marked.
Seven more were planted in one record, and each tripped its own rule: an error of 5e-5 in one value, a lost write, a doubled write, a refused write that was applied,
a repeat with another position, a read below `at_least`, and a read behind its parent.

## What the check called broken

| what | cause | evidence |
|---|---|---|
| P24, twice: while replicas disagree, `status` says "waiting for fresh rows", and not `degraded` | **The product**; wording only | Seen with 2 and 3 replicas, and again by a separate script with a healthy control. Both checks passed before the fix for P67. That fix sets `amiss`, which hides `degraded` and the advice to run `verify` from the headline. The workers are still named, `verify` exits with 1, and no wrong row is given once the audit has failed. |
| P37, once: a write with a timeout of 0.03 s returned after 1.76 s | **Crowded cores** | During that call its three cores were never idle, and the kernel counted the client's thread as waiting for a core 90% of the time. With the same seed on eight cores, the worst overrun in 18,055 calls was 0.14 s. |

## What the checker does not judge

- It takes the order of batches from their acknowledged positions, and recomputes rows without the product's code. No write was left in doubt, so no part of a record was skipped for that.
- It allows timeouts 1.5 s of slack, and does not judge those over HTTP. Their worst overrun was 0.41 s.
- It only prints failed and marked reads, waits and refusals. These were read by hand:
  - On three cores, a resize with a killed log node had 353 marked reads and 2 refused writes. On eight, it had none.
  - With one replica, 4 writes were refused while a worker was paused. That fits a known issue, but the cause was not confirmed.
  - Reads with `assuming` timed out 159 times against 390 answers on three cores, and 13 times against 234 on eight. None of those 13 was outside a fault's period.
- Faults came too close together to test P63's limit of 30 s. No file on a node's disk was damaged, and no unsynced write was dropped.
- The links between log nodes are now encrypted, so the switch that looks for a marked value cannot aim at replication. An added check flipped bits there blindly. It was not tried on the code before the fix.

## Promises

"Held" covers what is named, at this small size.

| P number | result | what was checked |
|---|---|---|
| P1 | held | 46,319 batches through kills, pauses and cuts. A cut with a flipped bit no longer loses its write |
| P2 | held | A marker edge in each batch was there exactly once; 200,000 rows were exact after a flash sale |
| P3 | held | All records |
| P4 | held | All records; under a flood, reads were marked and writes slowed |
| P6 | held in part | 4 workers, 40,000 updates/s, 40% to 20 vertices of one: the busiest had 1.06 of the mean CPU, and 0 of 2,194 reads were marked |
| P7 | held | Workers killed, cut off and wiped under load |
| P8 | held | Unique and rising positions, and whole batches at each |
| P9 | held | All ops, against the reference |
| P10 | held | Sparse ids up to 2^63-1 |
| P11 | held in part | Empty and old log disks, also after damage between log nodes; not damaged disks |
| P13 | held in part | 1,400 repeats gave the first position; not from a new process |
| P15 | held in part | Gaps in sequences |
| P17 | held | 1,355 damaged packets from clients to the log, 35 between log machines, and one damaged cut |
| P19 | held | 2.8M rows; worst error 1.8e-6 |
| P23 | held in part | 962 altered packets to and between workers: never served or saved, and rows were marked while it lasted. Not lost, doubled or misrouted updates |
| P24 | broken | After a changed bit in memory, `verify` gave 1 and `status` named the workers, but it did not say `degraded` |
| P25 | held | Through failovers, 7 resizes and 2 rollouts |
| P26 | held | 2,912 reads by forks, new clients and HTTP with `seen` |
| P27 | held | 2,044 answers with `at_least` |
| P29 | held in part | No old row was unmarked; no clock was frozen |
| P31 | held in part | No mark or failure with 4 and 18 healthy workers on free cores. On crowded cores, one forked client's read with a timeout of 0.2 s failed |
| P34 | held in part | Only 6 attempts were refused in the records. The 2 writes that were given up were never applied |
| P36 | held | Each `OutcomeUnknown` was settled by a repeat |
| P37 | held in part | Only documented errors. One call overran by 1.7 s on saturated cores; on free cores the worst was 0.14 s |
| P48 | held in part | The disks of all of 2 and of 3 workers were emptied at once |
| P51 | held in part | A flood replaced none of 18 workers |
| P52 | held | Two workers a machine: apart at the start, a last resort named, and apart again later |
| P53 | held in part | A stalling relay refused none of 2,745 reads; milliseconds were not judged |
| P57 | held in part | Empty and old disks needed no operator; not damaged disks, and voting was not observed |
| P58 | held in part | Two log nodes killed: nothing was lost, and writes waited 6.2 s |
| P59 | held in part | All processes killed; unsynced writes were not dropped |
| P63 | held in part | Healthy within 36 s of each fault of the records; not the limit of 30 s |
| P67 | held in part | No longer healthy while rows are withheld, with 2 and 3 replicas; copies were not counted |
| P71 | held in part | `ready` of a wiped log node; not `/readyz` |
| P75 | held | Mock S3 down, rotten and flaky |
| P76 | held in part | Resizes and rollouts, most with a second fault. On saturated cores one resize refused 2 writes; on free cores it refused none |
| P77 | held | 2 rollouts |
| P78 | held in part | A killed `resize` was run again, twice |
| P79 | held | Old machines off and wiped, and all restarted: exact (once) |
| P81 | held in part | 673 repeats over HTTP, at one gateway |
| P82 | held | JSON and Arrow |
| P95 | held | One dump's watched vertices equal the reference |
| P97 | held | One backup's watched vertices and edges equal the record |
| P103 | held in part | GCN, GAT, GATv2, Transformer and SAGE |
| P107 | held in part | Two types of vertex |
| P108 | held | Removals by attributes |
| P148 | held | All records |
| P149 | held | Typed records |
| P150 | held | `edges`, `features` and `assuming` at their positions |
| P168 | held in part | One clock at each position in all reads; not a backup's |
| P171 | held in part | 463 calls of `advance_clock` |
| P173 | held in part | Expiry; not the counters |
| P174 | held | Default times, and removals of the oldest |
| P175 | held | `latest`, through a rollout too |
| P178 | held in part | 624 answers with `assuming` were exact; others timed out, as told above |
| P179 | held in part | `edges` and `features` equal the record; not the tokens |
| P183 | held in part | 17 workers were exact after losses; the source of the replay was not checked |
| P184 | held in part | A gateway of 2 processes never went back |
| P192 | held in part | No refusal or mark from 10 s after a flood; memory was not measured |
| P199 | held | 2 and 3 replicas: no wrong rows once in dispute, `ready` failed, writes went on, and it mended as documented |
| P208 | held in part | Too little memory never took over; not slow workers |
| P224 | held in part | `keep` by edge type |
| P229 | held in part | A backup's edges, within the neighbouring clocks |
| P231 | held in part | Removals of expired edges |
| P249 | held in part | A typed dump's position, model and rows |

## Leads

- On free cores, just after one of two copies was killed, 5 reads with a timeout of 0.2 s failed, apparently all with `assuming`. P49 was not judged.
- While 2 workers were resized to 17, with a log node cut off, a few reads with a timeout of 0.2 s failed, waiting for the new workers to reach a position already seen.
