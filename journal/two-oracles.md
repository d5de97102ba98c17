# Two oracles

## The problem

After [the judges were merged](one-lab.md), the lab still had eight classes that were oracles, with five forward passes between them, and PyG besides for the typed workload.
Each had been added for one need. Three were the stand-in's mean and max, compiled three times over. All are whole at `cd57590f`.

## The options

| | for | against |
|---|---|---|
| Only the NumPy pass, in pieces | One pass. | It holds a message for each arc. The benchmark can afford it for one row in 500, and checks every row of the stand-in. Not built. |
| Only the sliced map-reduce for large graphs | One way to hold a graph. | It needs two layers, no times, and edges that run from buyers. Checking every vertex would take totals for every listing on each thread. Not built. |
| Older files through the engine's own conversion to programs | 60 lines fewer. | That conversion would no longer be checked by anything but itself. |
| **One plain pass and one compiled pass** | No check changes. | The compiled one still has three ways to walk a graph. |

## Where each rule went

Paths are under `lab/graphtide_lab/checkers/`.

| was | rule | is |
|---|---|---|
| `oracle.Oracle` | Updates are applied as the caller gave them, without the client's `check`. | `oracle/multigraph.py`: `_as_batch` |
| | The stand-in's tolerance is a flat 1e-5 where no feature within two hops is over 8. NaN is wrong. | `oracle/__init__.py` |
| `chain_reference` | Older files are read and computed without the engine's conversion. The tolerance is 1e-5 × max(1, m / 8). | `oracle/older_models.py` makes its own program of them, for `pyg/reference.py` |
| `ProgramOracle`, `Multigraph` | Types, attributes, undirected removals, and `keep` for each type | `Oracle(program)`, `oracle/multigraph.py` |
| `stored_edges`, `latest_arcs` | Which copy is removed, expiry, and which arcs count | the same files, in `oracle/` |
| `LargeOracle` | Up to 16 shares, every kept row and at last every vertex, within a flat 1e-5 | `SamplingOracle`, by `sampling_oracle/sage.py`: `embed_whole` |
| `LatestOracle` | The landmarks and 10,000 rows, within 1e-5. Ties go by id, then kind. | `SamplingOracle`, by `LatestArcs` and `embed_by_arcs` |
| `SamplingOracle` | For a model from a file, 100 rows, one in 500, and the lowest number, within the promised tolerance | `SamplingOracle`, by `sampling_oracle/programs.py` |
| `SlicedOracle` | The landmarks and 10,000 rows, or 2,000 on a fleet, within 1e-5 | `sampling_oracle/sliced.py`, on the loops of `sage.py` |
| `black_box/oracle` | Every row. The tolerance is flat for widths 16, 16 and features up to 8, and else by m. | `black_box/graph.py` keeps the replay and the tolerance, and calls `embed_by_arcs` |
| `black_box/timed_oracle` | Times, clocks that nobody saw, `latest` and `assuming` | `black_box/timed_graph.py`, unchanged |

`replay.py` still chooses the rows. PyG still judges the typed workload, and both oracles are still tested against it: the plain one in `tests/lab/test_oracle.py`, and the compiled loops in every black-box run.

## Old against new

A script ran both on the same inputs, on two cores of a busy machine. Times are CPU seconds.

| the plain oracle, on the simulator's streams | rows | largest difference, in tolerances | new tolerance / old | old s | new s |
|---|---|---|---|---|---|
| the stand-in, 25 seeds | 52,452 | 3e-10 | 1 | 1.1 | 1.3 |
| with `keep`, 25 seeds | 52,452 | 9e-11 | 1 | 1.9 | 2.2 |
| random architectures, 100 seeds | 165,742 | 3e-9 | 0.001 to 1 | 3.7 | 5.4 |

The old pass counted a vertex's own row in m even where GCN without self loops does not use it, and the new one does not. The plain oracle is slower, by 10 to 20 ms for each trial.

| one position of 2 shares, three times by turns | width | largest difference | old s | new s | old and new MiB, beyond the graph |
|---|---|---|---|---|---|
| sliced | 16 | 0 | 2.7 to 2.9 | 2.5 to 2.9 | 130, 134 |
| | 64 | 0 | 5.5 to 5.8 | 4.5 to 5.3 | 401, 338 |
| held, every vertex | 16 | 2e-15 | 2.3 to 3.1 | 2.0 to 3.0 | 279, 277 |
| | 64 | 3e-15 | 10.5 to 11.6 | 10.1 to 11.4 | 938, 936 |
| `latest=20` | 16 | 1e-15 | 1.8 to 2.3 | 1.8 to 2.0 | 188, 248 |
| | 64 | 2e-15 | 3.5 to 3.8 | 3.4 to 3.9 | 204, 477 |

`latest` takes more memory, since it now holds the terms of all the vertices next to the sample at once. On 359 reads of a real black-box record, rows and tolerances were equal, in 3.2 s before and 3.6 s now.

## What stays apart

- **Edges are applied in three ways:** by dictionaries, by the marketplace's table, and by the black-box replay, which must also say where the record leaves the graph unknown.
- **`faults/outages.py`** (it was `timed.py`) strikes the benchmark's cluster on the benchmark's clock. Running it on the black-box injector would change the soak's timing.
- **The workloads.** Each fault test was tuned on its own, and merging them would change those tests.
- **The benchmark's judge** works on columns of millions of calls, and keeps few of their rows. The black-box judge needs every row.

## Experiments that were removed

Each is in `lab/graphtide_lab/micro/` at `cd57590f`. No page of the manual cited one.

| | measured |
|---|---|
| `crowded_log.py` | [many small writes to a log that is short of CPU](bugs/sequencers_depose_each_other.md) |
| `fixed_costs.py`, `many_workers.py` | [an almost empty window among many workers](fewer-rounds.md), and the same over TCP with stalled links |
| `pauses.py` | [how long each chore holds up a worker](chores-in-slices.md) |
| `log_stream.py` | [what writes cost on their way to a worker](the-log-at-full-rate.md) |
| `transfers.py` | how fast a snapshot's bytes are saved and fetched |

## The suite's time: no gain was found

At `cd57590f` the tests add up to 9,600 s, which 16 processes share. No file is over 410 s. Three guesses were wrong: the oracle is about 3% of a simulated trial, the source is already
compiled to bytecode in CI, and teardowns add up to 43 s. The whole run keeps 12 of 32 cores busy, so a higher `JOBS` may help. That was not tried, since it needs the whole machine.
