# One lab, and one judge

## The problem

Four judges of histories had grown up: the lab's `chaos`, and `checks/independent`, `checks/strict` and `checks/typed`. Each of the first three was written by someone
who took care not to read the others. Between them they had two records, two injectors, two networks of namespaces and three recorders of calls. Only `chaos` ran in CI or was
type-checked, so a change to the product could break the rest unnoticed. `benchmarks/log_alone.py` had broken in just that way.
All of them are whole at `8a3bf7d1`.

## The options

| | for | against |
|---|---|---|
| Move the folders, and keep four judges | No rule can be lost. | Nothing is simpler. A rule of one judge still never meets the faults of another. |
| Port `checks/` onto `chaos` | `chaos` was typed and had tests. | Its cluster was laid out with the product's internals, and not by `up`. Its oracle rebuilds the graph in Python at each position, which suits 1,000 vertices and not 20,000. About 60 faults and 35 rules would be rewritten. |
| **Port `chaos` onto `checks/`** | Public commands, a compiled oracle, and the larger half stays as it was. | The fault tests in CI get another recorder and judge. |

We chose the last. We also tried on paper to do with one workload, and kept three behind one interface. `typed` needs its types. `witnessed` is light, its hubs fill and drain,
and the fault tests in CI were tuned on it, so dropping it would have changed those tests.

**A wrong guess: that merging would save many lines.** The judges overlapped in their six central rules and in little else. What the merge saved, annotations and
longer imports took back. Nearly all of the fall, from 24,990 lines to about 22,300, is from the experiments that went. 2,200 lines are trials, each of which is a rule, and 3,400 are the benchmark.

Not merged: `faults/timed.py`, with which `bench` and `soak` time four blows on their own clock, and the three oracles for large graphs, for [the reasons given here](the-large-rig.md#the-oracle).
`chaos`'s rig is now `tests/sandboxed_rig.py`, since two tests steer a cluster through it step by step.

## Where each rule went

Rules are functions in `lab/graphtide_lab/checkers/black_box/`. *All* means that every run is now judged by it.

### From `chaos`

| rule | now | applies to |
|---|---|---|
| An acknowledged batch's witness shows it from its position on. No witness shows two applications, or a refused batch. | `exact`, which compares witnesses' rows as any others, within 1e-5. `saved` also finds each in the last backup. The verdict says `exact` and `saved` where it said "saved", "once" or "nothing silent". | all |
| No position is given to two batches. A batch is placed after every position that was acknowledged or read before it was sent. | `order` | all |
| A repeat returns the first position. | `once` | all |
| Every row of the core is exact under the model that it names. | `exact`, by the compiled oracle. `tests/lab/chaos/histories.py` feeds it rows from the plain one. | all |
| No audit failed, at the end. | `recovers`, at every `status` | all |
| Monotonic, with `at_least` and handed-over tokens. | `monotonic` | all |
| An unmarked row has all that was acknowledged 2 s before. | `fresh` | all |
| No row is marked in the first 4 s. | `calm_is_unmarked` | residents |
| A call ends within its timeout and 5 s. | `honours_timeouts` | all, but HTTP, dumps and paused clients |
| A read fails only with `Unavailable`, and a write only with the three errors of the contract. | Any other ends the client with a "problem", which fails `recovers`. | all |
| A saved batch is never `Overloaded`, and only a saved one may be too old to recognise. Every outcome is found out. | `nothing_silent` | all; the leniency only for residents' batches |
| Once quiet, every vertex is read fresh at the last position. | `converges` | all |
| The cluster is whole within 60 s of each fault. | `whole_in_60_s`. "Whole" now also needs `log_has_copies`. | all |
| Each client finishes within 60 s, with status 0. | `recovers` | all |
| After the last fault each resident writes, and reads the core fresh. | `serves_every_resident` | residents |
| A harm to one log node's links stops all writes for at most 4 s. | `writes_go_on` | faults with `gap=` |

### From `checks/independent`

| rule | now |
|---|---|
| `order`, `saved`, `once`, `exact`, `fresh`, `nothing_silent`, `spares_small_readers`, `whole_dumps`, `oracle_agrees_with_pyg` | The same names, in `answers.py`. `order` now counts repeats' answers too. |
| `monotonic`, after a fork too | `monotonic`. A fork is a handover. |
| `recovers`: healthy within 120 s; `status` exits with 1 in a crash loop and only then; four self-checks; `verify`; clients' exit codes; the last write and read; a harmed link was in use | `recovers`. The limit is 60 s, by `whole_in_60_s`. |
| `recovers`: no crash in the nodes' output | `nothing_crashes`, with the same pattern |
| A call copies its arrays. | Every read overwrites its ids before it is awaited. |
| 100 forks just after `connect`, within 10 s each | the fault `fork_early` |
| 15 corruptions | `planted.py`, all 15 |

### From `checks/strict`

All 27 keep their names and limits. Those that are judged by the steady clients, HTTP, `ingest` or backups apply when the run has those clients, as before. `--clients full` and `light` have them.

| in | rules |
|---|---|
| `timing.py` | `writes_wait_under_4_s`, `fails_over_in_2_s`, `writes_resume`, `whole_in_60_s`, `refuses_promptly`, `quiet_is_quiet`, `second_replica_hides`, `stragglers_are_replaced`, `restarts_in_time`, `well_after_30_s`, `clocks_do_nothing`, `spares_other_partitions`, `woken_clients_go_on`, `ray_replaces_in_time`, and `honours_timeouts`, with 2 s of slack for the steady writer, and 1 s for the steady reader and Feast |
| `operations.py` | `backups_under_load`, `ingests_once`, `ingest_carries_on`, `commands_fail_cleanly`, `healthy_is_true`, `evicts_only_victims`, `nothing_exits`, `trims_behind_snapshots`, `guests_get_nothing`, `follows_once`, `keeps_replicas_apart`, `deposed_saves_nothing` |
| clients' own "problems" | As before: HTTP's statuses, the sequence in a 504, the size of `seen`, a write that Feast takes, a source that is not followed to its end, `trust-this-disk` left behind. |
| `planted.py` | Every error of `corrupt.py`. `tests/lab/chaos/test_timing.py` breaks 14 of these rules in CI. |

### From `checks/typed`

It is the scenario `typed`, or `chaos record --typed`. Its rules were those of `independent`, with PyG as the oracle and the row's own magnitude as m. That is unchanged, as are its four further corruptions.
Every run now reads every vertex at position 0, as only this one did. Its file `faults`, which added each fault's cost to the printout and was not judged, is gone.
Its clients are now the shared ones: the writers use the blocking client, reads have the sizes of `independent`'s, and they must finish in 60 s and not 120.

**Its oracle was wrong in one case.** The first merged run of `typed` broke `saved` and `exact`: three follows between the two hub users were missing. The contract says that the removal of an undirected
edge finds it in either order, and the oracle, which had been moved unchanged, looked in only one. It now looks in both. The same record then passed, with a largest error of 0.012 of the tolerance.

### Trials

Commit `61a93650` has them in `checkers/trials/`, with the same names and assertions. Those that no other test covered have since moved to `tests/black_box/`.

| was | is | | was | is |
|---|---|---|---|---|
| `strict.sheet` | `interface` | | `strict.altered`, `giant`, `idle` | the same |
| `strict.bounds` | `limits` | | `strict.upkeep`, `ports` | the same |
| `strict.remainder` | `operations` | | `typed.families`, `others` | `families`, `models` |

`strict.hubs` printed figures and judged nothing, and is gone.

## Where each fault went

A script compared all 40 old scenarios with `scenarios.toml`, by their options, widths and lists of faults. Only two spellings differ: `garble_links A>B`, and `peers` for workers and spares.
Every fault of `checks/` keeps its name, words and durations:

| in `faults/` | faults |
|---|---|
| `of_processes.py` | `nothing`, `kill`, `kill_program`, `kill_twice`, `kill_all_workers`, `kill_two_logs`, `kill_sequencers`, `kill_proxies`, `kill_everything`, `pause_then_kill`, `volley`, `crash_loop`, `outage`, `outage_in_turn`, `restart_in_outage`, `reboot_in_outage`, `trust_in_outage`, `pause`, `pause_whole_log`, `pause_sequencer`, `pause_proxy`, `hold_snapshots`, `hiccups`, `stutter`, `starve_and_lose`, `move_clock` |
| `of_links.py` | `harm`, `harm_gray`, `harm_long`, `harm_flapping`, `maroon`, `depose`, `garble_links`, with all twelve harms |
| `of_disks.py` | `wipe`, `wipe_all_workers`, `rewind`, `damage`, `rot`, `crash_in_refill`, `pause_in_refill`, `bad_disk_in_outage`, `kill_everything_and_wipe`, `kill_everything_and_spoil`, `power`, `power_everything`, `disk_dies`, `freeze`, `slow_disk`, `fill_disk`, `fill_one`, `fill_two` |
| `of_users.py` | `resize`, `rollout`, `down_and_up`, `down_in_resize`, `kill_writer`, `pause_clients`, `flood`, `fork_early`, `crash_source`, `siege` |
| `places.py` | `empty_bucket`, `lose_machine`, `restart_in_turn`, `init_again`, `lose_log_machine`, `lose_head`, `lose_placer` |

The 37 kinds of `chaos` keep their names, and a seed draws the same plan. `plan.py` spells each as a fault:

| kind | fault |
|---|---|
| `kill`, `pause`, `starve`, `hang` | the same, with `seconds=` |
| `kill-one-process`, `pause-one-process`, `kill-everything` | `kill_program`, `pause_program`, `kill_everything_and_stagger` |
| `empty-disk`, `old-disk`, `corrupt-disk` | `empty_disk`, `old_disk`, `damage ... mixed all` |
| `fill-disk`, `nearly-fill-disk` | `keep_full` |
| `maroon`, `relay-stranded` | `island`, `strand` |
| the 23 cuts, delays, losses and thin links | `harm_gray`, with the same ends, ways and figures |
| `--replace` | `injector._keep_replacing` |

What differs in a drawn run:

- The cluster is started by `up --no-watchdog`, so the seed no longer fixes the partitioner's key.
- A cut now drops packets in the lab's tunnel, and not by a route.
- Nodes get small disks only if a fault fills one. Each has its own monotonic clock.
- The core's ids and the ballast's have moved, so that ballast is one range for all workloads.

## What was removed

Each is in `benchmarks/` at `8a3bf7d1`. The journal's entries that cite them give the commits at which they ran.

| | |
|---|---|
| `log_alone.py` | The log with no dataflow. It crashed with `KeyError: 'proxy'`, and stood on the tests' own rig. |
| `joining.py`, `replay.py`, `one_large_worker.py` | Membership, a replay, and one worker's feed and snapshots. All were built on `log_alone.py`. |
| `exchange.py`, `gateway.py`, `scheduling.py`, `recovery_rows.py` | The mesh against ZeroMQ, the gateway's rates, ways to share ten cores, and the rows that a recovery sends. |
| `read_path.py`, `read_cache.py`, `read_overload.py` | The read path alone, what a cache would save, and surges of reads. The scenarios `crowd*` still overload reads. |
| `plot.py`, `plot_fleet.py`, `plot_soak.py` | They drew past runs. The rows stay in `benchmarks/results/`. |

[What the old checks found](runs/independent-checks.md) is kept too.

## The micro-benchmarks that went

`fleet_model`, `fan_out`, `lone_write`, `read_cost`, `replay`, `gateway` and `snapshots` were last at `ba0caa5f`. Each had answered its question, and `graphtide-lab interfaces` now times the calls.
