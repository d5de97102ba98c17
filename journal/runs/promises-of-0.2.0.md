# The first check of 0.2.0's promises

The runs against [the list of promises](../promises-of-0.9.0.md), what they did, and what went less well.

## The runs

Someone who had not written the code made these. Every node was its own process. Each ran once, and none is left out. Two to four runs shared seven cores, which were nearly always full, and 20 GiB.
The first two used the checkers that were in `checks/` at their commit. The others' command is `graphtide-lab chaos` and the words given.

| run | commit | workers | faults | batches | rows checked |
|---|---|---|---|---|---|
| `tls`, with a relay and a resize | `6ebba035` | two whole copies, then three shards | 18 | 12,688 | 6.4M |
| `typed` | `6ebba035` | two shards | 8 | 16,293 | 0.5M |
| `drawn`: `--seed 4301` | `ca778a46` | three shards | 15 | 17,592 | 1.7M |
| `copies`: `scenario two-replicas --clients light` | `ca778a46` | two whole copies | 8 | 9,551 | 2.2M |
| `disks`: `scenario disks --clients light` | `354dbd81` | two shards | 5 | 5,925 | 1.2M |
| `storm`: `scenario storm-wide --clients basic`, with a resize | `354dbd81` | three shards, then one whole copy | 5 | 5,075 | 1.4M |
| `connectors`: `scenario connectors --clients light` | `354dbd81` | two shards | 4 | 5,703 | 1.0M |
| `replace`: `--seed 4302 --replace --faults 5` | `354dbd81` | one to five shards, and four models | 5 | 10,812 | 1.2M |
| `typed-copies`: `scenario typed` | `354dbd81` | two whole copies | 2 | 3,076 | 0.2M |
| **all** | | | **70** | **86,715** | **15.8M** |

**No row was wrong, no batch was lost or doubled, no position fell, and no old row was unmarked.** The judges caught every error that was planted: 15 in the record of `tls`, 21 in that of `drawn` and 31 in that of `connectors`.
The 15 trials of `graphtide-lab trials interface` held at `354dbd81`. Only `copies`, `disks` and `connectors`, *the timed runs*, had the clients by which most times, HTTP and `ingest` are judged.

**Not run:** split vertices or more than five workers, moved or frozen clocks, crowds of reads, stragglers, S3, fleets, Ray, Feast, Debezium, upgrades, `rollout --graph`, the other nine groups of trials, and the soak.
Nor was any graph large, or any load near a rated one. `116cd555` changed `export` after the last run.

## The faults

`tls`, `typed`, `drawn` and `replace` had their own. The others were given these, in this order.

| run | `up` | faults |
|---|---|---|
| `copies`, seed 4304 | `--workers 1 --cores 2 --replicas 2` | `kill worker`, `pause worker`, `wipe worker`, `harm worker cut both`, `rewind worker`, `kill sequencer`, `pause_whole_log`, `rewind order` |
| `disks`, 4305 | its own | `power order`, `power_everything`, `fill_two`, `power sequencer`, `kill_everything_and_wipe log` |
| `connectors`, 4306 | its own | `crash_source`, `kill sequencer`, `wipe worker`, `kill_everything` |
| `storm`, 4307 | `--workers 3 --cores 2 --spares 1` | in storms, `kill worker`, `wipe worker`, `pause_then_kill worker` and `kill_all_workers`; then `resize --workers 1 --cores 3` |
| `typed-copies`, 4308 | `--workers 1 --cores 2 --replicas 2` | `wipe worker`, `kill_all_workers` |

## A judge that was out of date

The old judge of `typed` found copies of one follow missing from the last backup. Its oracle removed an undirected edge only in the order given, where the contract now says either.
[The merged checker had just met the same](../one-lab.md). We made the same correction in the old oracle, with code of our own, and the same record then passed every rule.
The run was not repeated. No errors were planted in either typed record.

## What was slow

No rule was broken by any of these.

- **In `typed`, each fault of a worker stopped writes for 10 to 17 s.** They were refused for memory, though the workers were at 46 to 63% of their limits. A worker reports how many more additions it can take at worst,
  which was 41,000 to 77,000, and the log accepts no more until the next report. The limit was under 2.2 GiB, since 9 to 13 workers of several clusters shared one cgroup. [Operations](../../docs/memory.md) describes the allowance,
  but the guarantees say only that writes go on "up to a bounded backlog". Later in that run the workers were simply behind, and writes were refused for up to 7 s at a time.
- **In `connectors`, `up` took 55 s after everything was killed.** The workers took their assignments 31 s after the kill, and published 18 s later. Three other loads had just started on the same seven cores.
  In `disks`, the same with an empty disk took 14 s. The rule counts from the end of `up`, so it did not judge this.
- **In `replace`, the cluster was whole 59.3 s after a log node's pause,** where 60 s is allowed. That was in the same minute, while five new workers started and rebuilt, and said that they were starved of cores. 2,076 reads were marked, and 60 writes refused.

## Whether the merged checker lost anything

We compared it with the four judges at `7adf3aaf` by reading both, and the 37 scenarios of `independent` and `strict` and the trials' assertions by script. Every rule keeps its limit, and every kind of fault is there. These went:

| | |
|---|---|
| The test that a read which raises the wrong error fails a run | Restored, as `tests/lab/chaos/test_caller.py`. |
| `hubs`, which printed how fan-out and skew affect others | It judged nothing, but was all that P5 and P6 had. `bench celebrity` and `flash-sale` are the nearest. |
| The scenario `nats`, and its three faults | The promise is withdrawn. |
| The seed's choice of the partitioner's key | `up` has no option for it, so a drawn run is a little less repeatable. |
| Planting errors after every run of `independent` | It takes `chaos plant` now. The suite does it for one run. |

## The results that the next check replaced

| | result |
|---|---|
| P1 | Held (all runs). |
| P2 | Held (all runs). |
| P3 | Held (all runs). |
| P4 | Held (all runs), at a light load. |
| P7 | Held (`storm`, `drawn`), with no split vertices. |
| P8 | Held (all runs). |
| P9 | Held (all runs). |
| P10 | Held (all runs). |
| P11 | Held for an empty, an old and a damaged disk (`tls`, `drawn`, `copies`, `replace`). |
| P12 | Held (`disks`), with unsynced writes dropped. |
| P13 | Held for 5,096 repeats (all runs). |
| P19 | Held (all runs): at worst 0.21 of the tolerance. |
| P20 | Partly: held over 17,000 batches (`drawn`). |
| P25 | Held (all runs). |
| P26 | Held for tokens (all runs) and forks (`tls`, `storm`, the timed runs). |
| P27 | Held (all runs). |
| P29 | Held (all runs): the oldest unmarked row was 1.97 s old. No clock was frozen. |
| P31 | Partly (the timed runs): held for 67 s between faults, at a light load. |
| P32 | Held (`copies`): no row was marked in any fault of one copy. |
| P33 | Held (`copies`): while the whole log was paused, reads were marked, and none failed. |
| P34 | Held for 3,289 refusals (all runs). |
| P35 | Held (all runs but `drawn` and `replace`; `interface`). |
| P36 | Held (all runs). |
| P37 | Partly (all runs): held for the recorded reads and writes, with 1 to 5 s of slack. |
| P38 | Partly (the timed runs): no lone write was held over 3 s, unless the log was at fault. |
| P42 | Held (all runs). |
| P45 | **In doubt.** Held in `drawn`, `storm` and `connectors`. In `typed`, writes were refused for 10 to 17 s in each fault of a worker: [while one is away](#what-was-slow), the graph may grow only by what its last report allowed. |
| P46 | **BROKEN** on full cores, as seen on 0.1.0: [a known issue](../bugs/restarted_worker_loads_kernels_niced.md). Held with an empty disk, in 21.5 s (`connectors`). A kill in the only replica was not timed. |
| P47 | Held (`drawn`, `storm`, `typed`). |
| P48 | Partly (`tls`, `storm`, both typed runs): held for all workers at once, but not for all their disks. |
| P49 | Held (`copies`): no read failed or was marked in a kill, a pause, a cut, an empty disk and an old one. |
| P54 | Held (the timed runs): writes waited 0.7 to 1.3 s. |
| P55 | Partly (`drawn`): writes waited at most 1.3 s in five faults of a log node's links. No slow disk. [Known issues](../../docs/known-issues.md) break it on full cores. |
| P57 | Held (`tls`, `drawn`, `copies`, `replace`). |
| P59 | Held (`disks`): writes waited under 9 s. On full cores they waited 13 s, and `up` took 55 s (`connectors`). |
| P61 | Held (`drawn`, `disks`), for one full disk and for two nearly full ones. |
| P63 | Held in the timed runs. **Barely** in `replace`: on full cores, in a resize, the cluster was whole 59 s after a pause. |
| P65 | Held (`tls`, `typed`, `disks`, `connectors`, `interface`). |
| P76 | Held (`tls`, `storm`, `replace`), with nodes killed meanwhile. On full cores, some writes were refused in `replace`. |
| P81 | Held (the timed runs). |
| P82 | Held (the timed runs). |
| P83 | Held (the timed runs). |
| P85 | Held (the timed runs). |
| P86 | Held (the timed runs). |
| P95 | Held for 65 dumps (all runs but `drawn` and `replace`). |
| P97 | Held for 21 backups under faults (the timed runs), and the last of every run. |
| P136 | **BROKEN** for some minutes, for a vertex that was split: [a known issue](../bugs/removed_vertex_stays_in_snapshots.md). Not checked otherwise. |
| P102 | **BROKEN** for [two kinds of model](../bugs/export_misses_what_no_trial_reaches.md) that export. Held for one model through faults (both typed runs). |
| P107 | Partly (both typed runs): held for three types of vertex. |
| P108 | Held (both typed runs). |
| P142 | **BROKEN**, as P102 is. Not checked otherwise. |
| P143 | Held (both typed runs). |
