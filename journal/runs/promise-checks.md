# The eight checks of 0.1.0's promises

This is [the list of promises](../promises-of-0.9.0.md) as it stood at `7adf3aaf`, with each check's result and runs. Its scripts are in `checks/` at that commit.
Its `performance.md` and `soak.md` are now [One machine](one-machine.md) and [Soaks](soaks.md).

Every promise of the customer's brief, the contract, README.md, CHANGELOG.md, `docs/` and `--help`, as they stood at commit `4293658`.
Benchmark results are left out. A source is a file (in `docs/` unless it is the brief, the contract, README.md or CHANGELOG.md) and a heading.

**Check against this list after every batch of fixes.** Do not reword, renumber or delete a row: add rows at the end, and a column for
each new commit. If a fix makes a document say less than its row, the promise is still broken.

In the column for a commit, **held** names [the runs](#the-runs) that checked it, **BROKEN** names the script or run that shows it, and
*not checked* means only that. "Partly" says which part was checked. The last column names further scripts, each with a file `journal/bugs/NAME.md`, that break the
promise, in cases that those runs did not draw. **A row that has one is broken until that script passes, whatever the runs found.**

The column **after the fixes** is from [a second check](#the-runs-after-the-fixes), whose table gives each run's commit. "Its scripts" are those that the row
names. They were run apart from that check, at `747dc04` or `d68f98b`, and the later verdict is given. Bugs that were found by other means are in the README's known issues.

The column **from `32cb6ec` on** is from [a third check](#the-runs-from-32cb6ec-on), and [its second part](#the-second-part). It ran only one of the scripts. The README's known issues
break further promises, in cases that no run drew. The mark "Docs promise less" dates from
`4293658`: [the table of gaps](#where-the-documents-promise-less-than-the-brief-or-the-contract) says which remain.

The column **from `3266c08` on** is from [a fourth check](#the-runs-from-3266c08-on), which ran none of the scripts. Where it says "the last check had" a part, that part was not run again.

The column **from `9fb99d84` on** is from [a fifth check](#the-runs-from-9fb99d84-on), which ran none of the scripts either. It began with what the fourth had left out.

The column **at `bcf28313`** is from [a sixth check](#the-runs-at-bcf28313), after the last fixes. It was short, and ran none of the scripts.

The column **from `821b3bc3` on** is from [a seventh check](#the-runs-from-821b3bc3-on), which ran none of the scripts. It began with what the sixth had left out.

The column **at `8c92d55d`** is from [an eighth check](#the-runs-at-8c92d55d), after the last fixes. It was short, and ran none of the scripts.

## The brief's four promises

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P1 | An acknowledged update survives any single machine crash, pause or network cut. | brief: Promises | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P2 | Every acknowledged update is applied exactly once, and once the stream is quiet every embedding is within 1e-5 of a recomputation on the acknowledged graph. | brief: Promises | held (all runs) | held (all runs). Its scripts pass | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | `second_init_makes_workers_skip_batches.py`, `restore_beside_running_workers.py` |
| P3 | Each read returns an embedding tagged with the position that it reflects, and a client never sees that position go backwards for the same vertex. | brief: Promises | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P4 | While healthy, reads reflect all updates acknowledged more than 2 s earlier; under overload the system slows or refuses writes, or marks reads, and never silently drops or skips an update. | brief: Promises | held (all runs), far below the rated load | held (all runs), far below the rated load. Its script passes | held (all runs), far below the rated load | held (all runs), far below the rated load | held (all runs), far below the rated load | held (all runs), far below the rated load | held (all runs), far below the rated load | held (all runs), far below the rated load | `second_init_makes_workers_skip_batches.py` |

## The brief's three failure modes

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P5 | A change on a vertex with very many followers (25M in the brief), or on a handful of them, does not push anyone else past 2 s. **Docs promise less: L1.** | brief: Failures; architecture.md: A read | partly (`hubs`): held for five sellers with 2M followers each | partly (`hubs`): held for five sellers with 2M followers each | partly (`hubs`): held for five sellers with 2M followers each | not checked again | not checked again | partly (`hubs`): held for five sellers with 2M followers each | not checked again | not checked again |  |
| P6 | A flash sale that sends 40% of updates to one partition's hot vertices does not leave that partition overloaded while the others idle. **Docs promise less: L2.** | brief: Failures; performance.md: Required and measured | partly (`hubs`): held at 40,000 a second on 4 workers, the busiest at 1.18 of the mean | partly (`hubs`): held at 40,000 a second on 4 workers, the busiest at 1.10 of the mean | partly (`hubs`): held at 40,000 a second on 4 workers, the busiest at 1.14 of the mean | not checked again | not checked again | partly (`hubs`): held at 40,000 a second on 4 workers, the busiest at 1.09 of the mean | not checked again | not checked again |  |
| P7 | A worker that dies in the middle of a cascade leaves no sum wrong: no delta is replayed or lost. | brief: Failures; guarantees.md: What is promised | held (`storm-wide`, `small-grid`, `spares`) | held (`spares`, `hostile`, `s3`, `typed`) | held (`small-grid`, with split vertices; `stragglers`) | held (`connectors`, `hostile`). `small-grid` had a split vertex and no wrong row, but ended early | held (`small-grid`, with two split vertices; `stragglers`, `three-workers`) | held (`recoveries`, `connectors`, `hostile`), with no split vertices | held (`small-grid`, with two split vertices; `connectors`) | held (`recoveries`, `connectors`, `hostile`), with no split vertices |  |

## Order, saved and once

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P8 | Each batch is applied atomically and gets a unique position; a batch sent after another was acknowledged gets a higher one; the loaded graph is position 0. | contract: Positions and promises | **BROKEN** (`old_disk_joins_after_30_s_and_loses_writes.py`, `damaged_disk_outranks_a_sound_one_after_a_power_loss.py`). Held in all runs | held (all runs). Its scripts pass | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P9 | Updates apply strictly in order: op 0 adds one copy, op 1 removes one copy of exactly that `(src, dst, kind)` or nothing, op 2 sets features, op 3 removes a vertex's edges and zeroes its features; a self loop counts twice. | contract: The graph | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P10 | Any id from 0 to 2^63-1 works, however badly distributed, and an unknown id reads as a vertex with zeros and no edges. | contract: The graph | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P11 | An acknowledged batch survives the loss of any one machine's disk, or its replacement by an old or damaged copy. | contract: promise 1; running.md: top | **BROKEN** (the two scripts of P8: one bad disk, while other nodes crash). Held for one fault at a time (`damage`, `two-replicas`, `trial`) | **BROKEN** (`containers_put_all_copies_on_one_machine.py`). In this check: held (`two-faults`: one old, empty or damaged disk, while other nodes crash; `damage`). That script's machines share a kernel and have no names; a port of it with `--machine` is reported to pass. Its other scripts pass | held (`two-faults`, `disks`, `trial`). [The containers' script](#the-containers-script) passes once its machines can be told apart | held (`two-faults`, `hostile`, `connectors`) | held (`fleet`, `two-faults`), for an empty, an old and a damaged disk | held (`two-faults`, `connectors`, `trial`), for an empty, an old and a damaged disk | held (`two-faults`, `connectors`, `tls`), for an empty, an old and a damaged disk | held (`two-faults`, `connectors`), for an empty, an old and a damaged disk | `late_presences_let_an_old_disk_vote.py`, `containers_put_all_copies_on_one_machine.py`, `init_leaves_first_snapshots_on_workers.py`, `late_presences_discard_a_sound_copy.py` |
| P12 | An acknowledged batch survives the power loss of any one machine, or of all: two of three log nodes sync the batch, and then its position. | contract: promise 1; guarantees.md: What is promised | held (`disks`, `dying-disks`), with unsynced writes dropped | held (`disks`), with unsynced writes dropped | held (`disks`), with unsynced writes dropped | not checked again | held (`disks`), with unsynced writes dropped | held (`disks`), with unsynced writes dropped | held (`disks`), with unsynced writes dropped | held (`disks`), with unsynced writes dropped |  |
| P13 | Repeating a `(writer, sequence)` pair, even from a new process, returns the first position and applies nothing. | contract: Python client | **BROKEN** (the two scripts of P8). Held for 28,986 repeats in all runs | held for 27,640 repeats (all runs). Its scripts pass | held for 13,915 repeats (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P14 | A pair too old to recognise (beyond the last 8,192, or 64 after an idle hour, or an expired automatic session) raises `InvalidInput` and is never applied again, unless an admin has erased the writer. | contract: Python client; client.md: Writing; log.md: Limits | partly (`sheet`): held beyond 8,192; not idle writers or sessions | partly (`sheet`): held beyond 8,192; not idle writers or sessions | partly (`sheet`): held beyond 8,192; not idle writers or sessions | held (`idle`, `remainder`), after a real idle hour, and for a session that expired early; the last check had 8,192 | partly (`sheet`): held beyond 8,192 | partly (`sheet`): held beyond 8,192 | not checked again | partly (`sheet`): held beyond 8,192 |  |
| P15 | A writer's sequences may have gaps, and a skipped one may still be used while it is above those forgotten. | log.md: Limits | held (`sheet`) | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) |  |
| P16 | After `writers forget`, an old write raises `InvalidInput` and higher sequences are accepted. | operations.md: Writers' names | held (`sheet`) | held (`sheet`). Its script passes | held (`sheet`) | not checked again | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) | `erase_leaves_an_earlier_tombstone.py` |
| P17 | A batch that is damaged on its way into the log is sent again, and never acknowledged as damaged. | log.md: top; guarantees.md: What is assumed | not checked | held (`garbled`), for batches altered between clients and the log | held (`garbled`), for batches altered between clients and the log | not checked again | not checked again | held (`garbled`), for batches altered between clients and the log | not checked again | not checked again |  |
| P18 | The log is trimmed only behind snapshots that are synced on two nodes, or in S3. | guarantees.md: What is promised; snapshots.md: Snapshots | not checked | held (`hostile`, `s3`): not trimmed while two stores, or S3, were paused. Its script passes | held (`disks`, `s3`): not trimmed while two stores, or S3, were paused | held (`hostile`): not trimmed while two stores were paused | held (`s3`): not trimmed while S3 was paused | held (`s3`, `hostile`): not trimmed while the snapshots' keepers were paused | not checked again | held (`s3`): not trimmed while S3 was paused | `log_has_copies_ignores_snapshots.py` |

## Exact

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P19 | A row tagged `p`, stale or not, equals a float64 computation on exactly the batches up to `p`, while the stream runs: within 1e-5 for the stand-in with features within 8, else 1e-5 * max(1, m / 8). | contract: promise 3; client.md: Reading | held (all runs): at worst 0.20 of the tolerance | held (all runs): at worst 0.20 of the tolerance. Its script passes | held (all runs): at worst 0.21 of the tolerance | held (all runs): at worst 0.21 of the tolerance | held (all runs): at worst 0.20 of the tolerance | held (all runs): at worst 0.20 of the tolerance | held (all runs): at worst 0.20 of the tolerance | held (all runs): at worst 0.20 of the tolerance | `coarse_rows_overdraw_the_tolerance.py` |
| P20 | The error does not grow with the length of the history. | contract: promise 3 | partly: held over 47,000 batches (`doubles`) | partly: held over 38,000 batches (`damage`) | partly: held over 19,000 batches | held (`remainder`): after 300,000 batches, each bit was as in a cluster that began from the backup | partly: held over 20,000 batches | partly: held over 11,000 batches | partly: held over 19,000 batches | not checked again |  |
| P21 | Answers have the same bits for any number of cores, workers or replicas. | architecture.md: A window; models.md: How exact | partly (`sheet`): held for 2 workers of 1 core against 3 of 2 | partly (`sheet`, `families`): held for 2 workers of 1 core against 3 of 2, and against one process | partly (`sheet`, `families`): held for 2 workers of 1 core against 3 of 2, and against one process | held (`remainder`): 1, 2 and 5 workers, of 1, 3 and 4 cores, in one replica and two | partly (`sheet`, `families`): held for 2 workers of 1 core against 3 of 2, and against one process | partly (`sheet`, `families`): held for 2 workers of 1 core against 3 of 2, and against one process | not checked again | partly (`sheet`): held for 2 workers of 1 core against 3 of 2 |  |
| P22 | Sums are exact for features at the limit and up to 2^32 edges at a vertex; an embedding too large for float32 is served as the largest float32. | models.md: How exact | not checked | partly (`families`): held for 20M edges at the limit, and the largest float32; not 2^32 edges | partly (`families`): held for 20M edges at the limit, and the largest float32; not 2^32 edges | not checked again | partly (`families`): held for 20M edges at the limit, and the largest float32; not 2^32 edges | partly (`families`): held for 20M edges at the limit; not 2^32 edges | not checked again | not checked again |  |
| P23 | A window whose updates were lost, doubled, altered or misrouted never reaches a graph, a snapshot or an answer; if that lasts, rows are marked stale. | guarantees.md: The checksum of each window | not checked | partly (`altered`, `garbled`): held for altered updates, with rows marked meanwhile; none was lost, doubled or misrouted | partly (`altered`): held for altered updates, with rows marked meanwhile | not checked again | partly (`altered`): held for altered updates, with rows marked meanwhile | partly (`altered`): held for altered updates | not checked again | not checked again |  |
| P24 | `verify` checks every aggregator, mirror and replica, and exits with 1 if any was wrong; after a failed audit or checksum `status` says `degraded` and names the worker. | `verify --help`; CHANGELOG.md: Fixed | not checked | partly (`altered`): `status` said `degraded` and named the worker after a failed checksum. Three tries to make a mirror wrong failed, so `verify` had nothing to find | partly (`upkeep`): after a row rotted in a worker's memory, `verify` found wrong aggregators and mirrors and exited with 1, and `status` named the workers. Not replicas that differ | held (`remainder`): `verify` found replicas that differ and exited with 1, and `status` named the worker. The last check had the rest | partly (`upkeep`, `altered`): held for aggregators, mirrors and a failed checksum | not checked again | partly (`upkeep`, `remainder`): held for aggregators, mirrors and replicas. One trial failed by its own fault: see [the runs](#the-runs-from-821b3bc3-on) | not checked again |  |

## Monotonic, and fresh or marked

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P25 | Once a client has seen position `p` for a vertex, no read that it begins later gives less, across failover, restarts, resizes and rollouts. | contract: promise 4; resizing.md: What clients see | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P26 | A client that adopts another's `seen()` token, or is forked from it, never reads behind what that one had read. | contract: promise 4; client.md: Connecting, Reading | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P27 | A read with `at_least` gives no lower position: it waits until its timeout, and then raises `Unavailable`. | contract: Python client | held (all runs, `sheet`) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P28 | A partition that lags, or has no worker, holds up only the reads of its own vertices. | contract: promise 4; guarantees.md: What happens in each fault | **BROKEN** (`spare_evicts_a_living_worker.py`) | not checked. Its scripts pass | held (`recoveries`), through the client: each of three workers took only its own vertices with it | not checked again | held (`stragglers`), when read by partition: [the rule goes by a node's name](#the-runs-from-9fb99d84-on) | held (`recoveries`) | not checked again | held (`recoveries`) | `waiting_reads_block_the_gateway.py` |
| P29 | A row not marked `stale` has every batch acknowledged more than 2 s before the read began. **Docs promise less: L3.** | contract: promise 5 | held (all runs): the oldest unmarked row was 1.98 s old. No frozen clocks | held (all runs): the oldest unmarked row was 1.96 s old. No frozen clocks | held (all runs): the oldest unmarked row was 1.97 s old. No frozen clocks | held (all runs): the oldest unmarked row was 1.94 s old. No frozen clocks | held (all runs): the oldest unmarked row was 1.96 s old. No frozen clocks | held (all runs): the oldest unmarked row was 1.94 s old. No frozen clocks | held (all runs): the oldest unmarked row was 1.94 s old. No frozen clocks | held (all runs): the oldest unmarked row was 1.96 s old. No frozen clocks |  |
| P30 | The mark does not rely on synchronised clocks, and moving a clock has no effect. | contract: promise 5; guarantees.md: What happens in each fault | partly (`stragglers`): held with each node's monotonic clock offset; none was moved | partly (`garbled`, `gray-log`, `stragglers`): held with each node's monotonic clock offset; none was moved. Its script passes | partly (`gray-relays`, `stragglers`): held with each node's monotonic clock offset; none was moved | held (`clocks`): wall clocks were moved by 3 s, 3 hours and 30 years. Not those of NATS's servers, or of clients | partly (`gray-log`, `gray-relays`, `stragglers`): held with each node's monotonic clock offset; none was moved | partly (`gray-log`): held with each node's monotonic clock offset; none was moved | held (`clocks`): wall clocks were moved by 3 s, 3 hours and 30 years. Not those of NATS's servers, or of clients | not checked again | `clock_before_2000_shuts_a_machine_out_of_tls.py` |
| P31 | While the cluster is healthy and within its rated load, no row is stale and no call fails. **Docs promise less: L4.** | contract: promise 5; guarantees.md: What is promised | partly: held for 870 s between faults, far below the rated load | partly: held for most of 942 s between faults, far below the rated load; some reads were marked on full cores. It was broken at `5fcfb65` (`waiting`, `two-faults`), by refusals that outlasted their cause, and not after `fbc5609` | partly: held for 469 s between faults, far below the rated load, but for 46 marked reads with 17 workers on five cores, and 4 refusals in a flood | partly: held between faults, far below the rated load, but not while four more clusters shared the cores (`hostile`) | partly: held between faults, far below the rated load, but for 194 marked reads and 5 refusals with 17 workers on five cores | partly: held between faults, far below the rated load | partly: held between faults, far below the rated load, but for 102 marked reads and a refusal with 17 workers on five cores, and 2 marked reads in `two-faults` | partly: held between faults, far below the rated load |  |
| P32 | A client gets a stale row only if no replica that it knows to be serving has a fresh one. | client.md: Reading | not checked | not checked. Its script passes | held (`gray-relays`): no row was marked while one replica was cut off from the log, or far from it | not checked again | held (`gray-relays`): no row was marked while one replica was cut off from the log, or far from it | held (`gray-relays`): no row was marked while one replica was cut off from the log | held (`gray-relays`): no row was marked while one replica was cut off from the log | not checked again | `relay_gives_stale_rows_beside_a_fresh_replica.py` |
| P33 | While the log is unreachable a connected client goes on reading, and after 2 s the rows are marked. | client.md: Reading | held (`two-replicas`, `spares`, `doubles`) | held (`two-faults`, `waiting`, `doubles`) | held (`two-faults`, `recoveries`) | held (`two-faults`) | held (`stragglers`, `gray-relays`) | held (`two-faults`, `stragglers`) | held (`two-faults`, `clocks`) | held (`two-faults`) |  |

## Overload and errors

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P34 | `Overloaded` means that no attempt of that write was applied, or ever will be; a write that was saved is never answered `Overloaded`. | contract: Python client; guarantees.md: What is promised | held for 762 refusals (`no-room`, `disks`, `stragglers` and others). No caller repeated a refused pair | held for 1,892 refusals (all runs). No caller repeated a refused pair. Its script passes | held for 252 refusals (all runs). No caller repeated a refused pair | held (all runs). No caller repeated a refused pair | held (all runs). No caller repeated a refused pair | held (all runs). No caller repeated a refused pair | held (all runs). No caller repeated a refused pair | held (all runs). No caller repeated a refused pair | `http_write_is_applied_after_overloaded.py` |
| P35 | `InvalidInput` names the row and the reason, and nothing of the batch is applied; features must be finite and at most 1e4 (or `--feature-limit`). | contract: The graph, Python client | held (all runs, `sheet`) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P36 | A write that times out raises `OutcomeUnknown` with the writer and sequence to repeat it with, and repeating it finds out its outcome. | contract: Python client | held for 120,481 timeouts (all runs), each repeated at once | held for 350,232 timeouts (all runs), each repeated at once. Its scripts pass | held for 85,006 timeouts (all runs), each repeated at once | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | `burst_outruns_the_memory_of_sequences.py`, `busy_client_cannot_repeat_an_unknown_write.py`, `unknown_write_expires_before_its_hour.py` |
| P37 | Every call honours `timeout=` (30 s by default), and every error derives from `graphtide.Error`. | contract: Python client; client.md: Timeouts and errors | partly: held for the timeouts of one reader and one writer (all runs), and for bad arguments (`sheet`) | partly: held for the timeouts of one reader and one writer (all runs), and for bad arguments (`sheet`). Its scripts pass | partly: held for the timeouts of one reader and one writer (all runs), and of Feast | held (`remainder`): each call of both clients, and `connect` to each kind of target, within 0.01 s of its timeout | partly: held for the timeouts of one reader and one writer (all runs), and for bad arguments (`sheet`) | partly: held for the timeouts of one reader and one writer (all runs), and for bad arguments (`sheet`) | held (`remainder`), for each call of both clients | not checked again | `connect_outlives_its_timeout.py`, `huge_at_least_hangs_reads_through_relays.py` |
| P38 | A write is held at most 2 s for lag or room, or 5 s in the client's queue, before `Overloaded`; writers are held back at 2.5 s of lag. | log.md: Limits | not checked | partly: a lone write was held for at most 2.14 s in `disks`, and under 3 s in `no-room`. In doubt among 1,200 in flight (`bounds`): 7.9 to 8.2 s | held: no lone write was held over 3 s (all runs), and none over 6.3 s among 1,200 in flight (`bounds`), which may wait in both places | partly: held, but for 3.1 and 4.9 s with 17 workers on four cores (`small-grid`) | partly: no lone write was held over 3 s (all runs) | partly: no lone write was held over 3 s (all runs) | partly: no lone write was held over 3 s (all runs) | partly: no lone write was held over 3 s (all runs) |  |
| P39 | When writers offer more than the log can take, it goes on at nearly its capacity, and the excess gets `Overloaded`. | log.md: With many workers and writers | not checked | in doubt (`bounds`): with 1,200 writes in flight, 58, 38 and 111% as much was saved as with 16, on full cores. At `4293658` it was 62% | held twice (`bounds`): with 1,200 writes in flight, 141% and 134% as much was saved as with 16. It varied widely before its fixes. **BROKEN** on two crowded cores (`tests/e2e/test_many_writes.py`): 56 to 72% in five runs | not checked again | not checked again | held once (`bounds`): with 1,200 writes in flight, 119% as much was saved as with 16. Not tried on two crowded cores, where it is a known issue | not checked again | not checked again |  |
| P40 | With too many reads the excess is refused at once with `Unavailable`, and the rest is answered; a client with at most 1,024 ids in flight at a server is never refused. | client.md: When there are too many reads | held (`crowd-relays`) | not checked. Its script passes | partly (`gray-relays`): 102 reads of the crowd were refused, and none of a small reader. "At once" was not timed | not checked again | not checked again | **BROKEN** (`crowd-relays`): a client that waited for at most 284 ids [was refused 48 times](#the-runs-at-bcf28313) | held (`crowd-relays`, twice): 5,702 reads of the crowd were refused, and none of a small reader. "At once" was not timed | partly (`crowd-relays`): no small reader was refused, but nor was the crowd | `relay_that_keeps_up_refuses_reads.py` |

## The client

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P41 | One client may be shared by any number of threads or tasks, works in parent and child after a `fork`, and copies each call's arrays before it returns. | client.md: Connecting | held (all runs, `sheet`) | held (all runs, `sheet`). Its script passes | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | `interrupt_hangs_the_blocking_client.py` |
| P42 | A client finds workers by itself, follows them when they move, outlives any one log node, and reconnects for as long as it is open. | client.md: Connecting | held (all runs). No client was paused | held (all runs). No client was paused. Its script passes | held (all runs), and for five clients that were paused for 25 s (`recoveries`) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | `client_never_reconnects_after_a_stall.py` |
| P43 | `close` fails the reads in flight, and waits for the writes. | client.md: Timeouts and errors | held (`sheet`), for the asyncio client | held (`sheet`), for the asyncio client | held (`sheet`), for the asyncio client | not checked again | held (`sheet`), for the asyncio client | held (`sheet`), for the asyncio client | not checked again | held (`sheet`), for the asyncio client |  |
| P44 | A batch may be empty or take up to 8 MB, and a read takes any number of ids, repeated or not, and answers in their order. | client.md: Writing, Reading | held (`sheet`) | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) |  |

## Recovery of workers

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P45 | When a worker of the only replica dies, writes go on (up to 128 MiB of backlog for each core), other vertices stay readable, and it restarts or a spare takes over after 4 s. | guarantees.md: What happens in each fault; log.md: Limits | **BROKEN** (`spare_evicts_a_living_worker.py`). Writes went on, and the spare took over, in `spares` | held (`spares`, `hostile`, `s3`). Its script passes | held (`recoveries`, `stragglers`, `spares`) | held (`hostile`, `nats`) | held (`three-workers`, `stragglers`, `s3`) | held (`recoveries`, `connectors`, `hostile`), but for 3 refused writes in a crash loop | held (`connectors`, `nats`, `small-grid`) | held (`recoveries`, `connectors`, `hostile`) |  |
| P46 | A restarted worker is fresh within 10 s, or 30 s with an empty disk. | performance.md: Required and measured | partly: on a small graph, healthy 4 to 10.5 s after the kill, in 14 faults | in doubt: on full cores, `status` was healthy 7 to 38 s after the kill. Its script passes | held (`recoveries`), on a small graph: rows were fresh 3.6 to 4.5 s after four kills, and 4.4 and 5.1 s after two with an empty disk | in doubt: on full cores, rows were fresh 7.8, 8.1, 9.3 and 11.5 s after four kills, and 23 s after one with an empty disk | in doubt: rows were fresh 10.8 s after a kill, while another cluster shared the cores, and 9.0 s after one with an empty disk | held: rows were fresh 3.4 to 8.6 s after four kills, and 5.3 to 5.8 s after three with an empty disk | **BROKEN** (`connectors`): rows were fresh 16.7 s after a kill. [Fixed afterwards](../bugs/restarted_worker_loads_kernels_niced.md) | **BROKEN** (`connectors`): on full cores, rows were fresh 26.8 s after a kill. Held in `recoveries`, `hostile`, `trial` and `s3`: 2.9 to 4.3 s after a kill, and 4.9 and 7.0 s with an empty disk | `slow_recovery_never_ends.py` |
| P47 | A paused or cut-off worker gives only exact rows, marked; it goes on where it was, or becomes the spare. | guarantees.md: What happens in each fault | held (`worker-links`, `two-replicas`) | held (`stragglers`, `gray-relays`, `two-replicas`) | held (`recoveries`, `stragglers`, `gray-relays`) | held (`connectors`, `clocks`), for pauses | held (`gray-relays`, `stragglers`, `small-grid`) | held (`gray-relays`, `stragglers`, `recoveries`) | held (`clocks`, `small-grid`, `gray-relays`) | held (`recoveries`, `stragglers`) |  |
| P48 | Any number of workers may fail at once, and (up to 16 in a replica and 4 GiB of snapshots) lose their disks. | guarantees.md: What is assumed | partly: held for all workers killed (`two-replicas`, `damage`), and for one disk at a time | partly: held for all workers killed (`s3`, `fleet`), and for two disks at once (`fleet`) | partly (`recoveries`): held for all three workers and their disks at once | not checked again | partly (`stragglers`): held for all three workers and their disks at once | partly (`recoveries`): held for all three workers and their disks at once | not checked again | partly (`recoveries`): held for all three workers and their disks at once |  |
| P49 | With two replicas, one worker's fault fails no read and marks no row: reads move to the other replica, and never wait for it. | guarantees.md: What happens in each fault; client.md: Reading; performance.md: Required and measured | held (`two-replicas`, `gray-relays`, `gray-workers`), but for 0.3 s of marks while the other replica had no core | held (`fleet`, `two-replicas`, `gray-relays`), but for 6 marked reads while the other replica waited for a core | held (`gray-relays`, `ray`, `two-replicas`, `fleet`): no read failed, and no row was marked | partly (`ray`): held in three losses of four. In the other, 94 reads were marked while two more clusters shared the cores | held (`gray-relays`, `fleet`): no read failed, and no row was marked | held (`fleet`, `gray-relays`): no read failed, and no row was marked | held (`crowd-relays`, `fleet`, `gray-relays`, `ray`) | held (`ray`, `crowd-relays`, and `fleet` for a lost machine) |  |
| P50 | A worker that is slow, lossy or cut off from its peers is named by `status`, and a spare takes over after about 10 s. | guarantees.md: What happens in each fault; operations.md: Stragglers | **BROKEN** (`worker_that_loses_large_packets_is_not_replaced.py`). In the other nine faults of `stragglers`, rows were fresh again within 21 s | held (`stragglers`): in all ten faults, rows were fresh again within 25 s. Not on Ray, which was then a known issue. Its scripts pass | held (`stragglers`, `spares`), in three faults. Ray starts a spare too since `d29f528`; no run had a straggler there | not checked again | held (`stragglers`), in one fault. But a lone worker with 1% of a CPU was replaced only after 23 and 34 s, on full cores | held (`stragglers`), in one fault | not checked again | held (`stragglers`), in two faults | `worker_far_from_the_log_is_never_replaced.py`, `very_slow_worker_is_never_replaced.py`, `hung_disk_stalls_a_worker_that_is_never_replaced.py` |
| P51 | A spare takes only a vacant assignment, or that of a holder that is silent or straggles: an overload or a stalled log replaces nobody. | operations.md: Stragglers; deployment.md: One node on each machine | **BROKEN** (`spare_evicts_a_living_worker.py`) | held (`spares`, `stragglers`). Its script passes | held (`stragglers`, `small-grid`, `spares`) | not checked again | held (`stragglers`, `small-grid`, `three-workers`), and for pauses of the whole cluster | held (`stragglers`, `hostile`, `fleet`) | held (`fleet`, `small-grid`) | held (`stragglers`, `hostile`, `fleet`) |  |
| P52 | Workers of one machine keep to one replica, except as a last resort, which `status` names. | deployment.md: One node on each machine | not checked | held (`fleet`): no machine served in two replicas, so the last resort was not seen | held (`fleet`); the last resort was not seen | not checked again | held (`fleet`); the last resort was not seen | held (`fleet`); the last resort was not seen | held (`fleet`, `ray`); the last resort was not seen | held (`fleet`, `ray`); the last resort was not seen |  |
| P53 | A relay that dies, pauses or is cut off costs its reads 30 ms (died) or three round trips, 80 ms at least; with no relay left, clients read directly. | relays.md: What happens when something fails | **BROKEN** (`cut_off_relays_stop_all_reads.py`). With a second relay no read failed (`gray-relays`) | partly (`gray-relays`): with a second relay no read failed; the times were not judged. Its script passes | partly (`gray-relays`): with a second relay no read failed; the times were not judged | held (`remainder`): the longest read took 33 to 35 ms after a kill, 93 to 96 ms in a pause, and 462 ms with no relay. Not for a cut | partly (`gray-relays`): with a second relay no read failed; the times were not judged | partly (`gray-relays`): no read failed while a relay was cut off from the workers. In a crowd, 30 failed around a relay's kill (`crowd-relays`). The times were not judged | partly (`remainder`): on busy cores the longest read took 33 to 38 ms around a kill, 94 to 108 in a pause, and 8 to 14 otherwise. With no relay, reads went on | partly (`gray-relays`): no read failed while a relay was killed or cut off |  |

## Recovery of the log

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P54 | When the sequencer or a stream's leader is lost, writes wait about a second (at most about 2 s), reads go on, and the old sequencer is fenced. | guarantees.md: What happens in each fault; deployment.md: An existing NATS cluster | partly: under 2 s, but for 2.2 s (`damage`) and 2.7 s (`trial`) once each, on crowded cores | held: at most 1.7 s after a kill, pause or power loss, also among 80 more clients (`waiting`). But 2.8 s once, for a leader whose files were cut short (`damage`). Its script passes | held: at most 1.5 s after a kill, pause or power loss | held: at most 1.4 s after a kill or pause. But 2.9 and 12.4 s while other clusters shared the cores (`hostile`) | held (`disks`, `fleet`, `two-faults`): at most 1.0 s after a power loss, pause or lost disk | held (`disks`, `connectors`, `hostile`, `trial`): at most 1.4 s after a kill, power loss, pause or lost disk | held (`clocks`, `connectors`, `disks`, `nats`): at most 1.1 s after a kill, power loss or lost disk | partly (`connectors`, `disks`, `hostile`): 1.5 s after the sequencer's kill, and 2.1 s for a leader's pause | `failover_with_many_waiting_writers_takes_5_s.py` |
| P55 | One log node's slow, lossy or cut network, or slow disk, stops writes for under 4 s, and `status` names it. | guarantees.md: What happens in each fault; log.md: When a log node is slow | **BROKEN** (`log_node_that_loses_large_packets_stops_writes.py`; `gray-log`: 4.8 to 13.6 s in 7 of 28 faults). Held for cuts, delay and loss of all packets alike, and for slow disks | held at `d68f98b` (`gray-log`: at most 3.1 s in 24 faults), and for slow disks. It was broken at `5b9959d`, by 4.7 and 9.0 s, when the victim of the fault before was blamed. Its scripts pass | held (`stragglers`, `disks`, `garbled`): at most 2.9 s in five faults of the network, and 1.2 s for a disk that hung | not checked again | held (`gray-log`, `disks`): at most 2.9 s in seven faults, and 1.6 s for a disk that hung | held (`gray-log`, `disks`): at most 3.5 s in five faults, and 1.1 s for a disk that hung | **BROKEN** once (`gray-relays`): writes stopped for 22 s just after such a fault. Held in three more (`gray-log`), and for a disk that hung | held (`gray-relays`), in one fault. [The known issue](../bugs/elections_fail_after_large_packets_return.md) is still open | `cut_of_tcp_alone_is_not_noticed.py`, `one_large_batch_on_a_slow_link_stops_all_writes.py` |
| P56 | A client and a worker that are left with a deposed leader get no acknowledgement, and only exact rows, marked after 2 s. | guarantees.md: What happens in each fault | held (`worker-links`), once | not checked | held (`gray-relays`, `stragglers`), three times | not checked again | held (`gray-relays`), once | held (`gray-relays`), once | held (`gray-relays`), once | not checked again |  |
| P57 | A log node that returns with an old, empty or damaged disk costs clients nothing more than its absence, needs no operator, and does not vote until it may. | guarantees.md: What happens in each fault; log.md: When a disk is damaged | **BROKEN** (the two scripts of P8). Held for the 24 faults of `damage` | held (`damage`, `two-faults`, `hostile`). Its scripts pass | held (`two-faults`, `disks`, `trial`) | held (`two-faults`, `connectors`) | held (`fleet`, `two-faults`) | held (`two-faults`, `connectors`, `trial`) | held (`two-faults`, `connectors`, `tls`) | held (`two-faults`, `connectors`) | `one_damaged_term_file_kills_the_log.py` |
| P58 | A second log node's crash or cut, before `log_has_copies` is true again, loses nothing, and stops writes only until the faults are over. **Docs promise less: L5, L6.** | guarantees.md: What is assumed | **BROKEN** (`crash_during_a_refill_stops_writes_for_35_s.py` and the two of P8; `doubles`: over 10 s in 5 of 8). For L5 see `restart_while_a_log_node_is_gone_stops_the_log.py` | held (`doubles`, `two-faults`): writes resumed within 9.1 s. But L5 remains: while one log node was away, a restart of all of another stopped writes until the first returned. Its scripts pass | **BROKEN** (`two-faults`), as L5 says: a restart of all of one log node stopped writes until another, which was away, returned. Nothing was lost, and writes resumed within 8.1 s of each end | **BROKEN** (`two-faults`), as L5 says. Nothing was lost. In four faults of nine, writes resumed 10.2 to 11.5 s after the end, where the rule allows 10 | **BROKEN**, as L5 says, which was not run again. Held for two log nodes that were killed together (`two-faults`) | **BROKEN**, as L5 says (`two-faults`). Nothing was lost. Held for two log nodes that were killed together | **BROKEN**, as L5 says (`two-faults`). Nothing was lost | **BROKEN**, as L5 says (`two-faults`). Nothing was lost |  |
| P59 | After everything loses power, the cluster comes back with all its data once the three log nodes are started, one of them with an empty disk if need be. | guarantees.md: What happens in each fault | held (`disks`, `doubles`) | held (`disks`, `doubles`, `two-faults`) | held (`disks`, `two-faults`) | held (`two-faults`), for kills, and an old or damaged disk | held (`disks`, `two-faults`) | held (`disks`, `two-faults`) | held (`disks`, `two-faults`) | held (`disks`, `two-faults`) |  |
| P60 | A log node that waits for a missing one starts once given `trust-this-disk`, which holds for one start. | log.md: When a log node does not start | partly (`doubles`): it started; "for one start" was not tried | partly (`two-faults`): it started; "for one start" was not tried | held (`two-faults`): it started, and the file was gone | held (`two-faults`) | not checked again | held (`two-faults`) | not checked again | not checked again |  |
| P61 | One log node's full disk is as if the node were lost; with two or three nearly full, writes get `Overloaded` with the reason, reads go on, and writes resume by themselves when there is room. | guarantees.md: What happens in each fault; log.md: When a disk is full | held (`disks`, `no-room`) | held (`disks`, `no-room`). Its script passes | held (`disks`) | not checked again | held (`disks`) | held (`disks`) | partly (`disks`): held for two disks that were nearly full | not checked again | `growing_graph_wedges_the_logs_disks.py` |
| P62 | A store that returns with an empty, old or damaged disk is sent what it lacks, and one that is away or full for 30 s has its copies made elsewhere. | snapshots.md: Snapshots | partly (`damage`, `small-grid`): `status` had its copies again; no store stayed away for 30 s | partly (`damage`, `two-faults`): `status` had its copies again; no spare store was there to use | partly (`two-faults`, `small-grid`): `status` had its copies again; no store was seen to be replaced | not checked again | partly (`fleet`, `two-faults`): `status` had its copies again | partly (`two-faults`, `connectors`): `status` had its copies again | partly (`two-faults`, `connectors`): `status` had its copies again | not checked again |  |
| P63 | The cluster is whole again within 60 s of the end of each fault, with no operator, and no read is stale or fails, and no write is refused, more than 30 s after it. | guarantees.md: Testing it; soak.md: When it holds | partly: whole within 60 s of every fault, at worst 49 s. But after two faults at once, rows were stale for 33 to 35 s in 3 of 8 (`doubles`) | partly: whole within 60 s, but for 60.5 s once (`fleet`), when `status` timed out on full cores and no call failed. The 30 s were not judged | held (all runs): whole within 22 s, and no trouble after 30 s | partly: held in most runs. On overfull cores it took 103 s once (`hostile`), and over 120 s with 17 workers (`small-grid`) | partly: held, but for one fault with 17 workers on five cores, which was whole after 50 s, with trouble after 30 s | held (all runs) | **BROKEN** (`ray`), as P74, and with 17 workers on five cores (`small-grid`): 87 s. Held in the other runs | held (all runs but `typed`, which judges no times) |  |

## Commands and status

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P64 | `up` returns only once the cluster is healthy and the loaded graph would survive the loss of a node; if it fails, it stops what it started. | contract: Commands; running.md: On one machine | partly (`sheet`): a failed `up` left no process | partly (`sheet`): a failed `up` left no process | held (`upkeep`, `sheet`): the graph outlived a disk that was lost as `up` returned, and a failed `up` left no process | not checked again | held (`upkeep`, `sheet`) | partly (`sheet`): held for a graph that cannot be loaded | partly (`upkeep`): the loaded graph outlived a disk | not checked again |  |
| P65 | On an existing folder, `up` starts whatever is not running and loses nothing, even if every process was killed; an option that differs is refused. | contract: Commands; README.md: One write and one read | held (`disks`, `doubles`, `sheet`) | held (`disks`, `doubles`, `two-faults`, `sheet`) | held (`disks`, `two-faults`, `small-grid`) | held (`two-faults`, `connectors`, `clocks`, `hostile`) | held (`disks`, `two-faults`, `sheet`) | held (`disks`, `two-faults`, `connectors`, `sheet`) | partly (`disks`, `two-faults`, `connectors`): held, but no option differed | held (`two-faults`, `connectors`, `sheet`) |  |
| P66 | A bare `up` (14 processes) keeps every promise. | running.md: On one machine | held (`trial`) | not checked | held (`trial`) | not checked again | not checked again | held (`trial`), in four faults | not checked again | held (`trial`), in two faults |  |
| P67 | `status` says healthy only if every stream and snapshot has three verified copies, a sequencer is active and every partition is fresh; once `log_has_copies` is true, another log node may fail. **Docs promise less: L7.** | running.md: On one machine; guarantees.md: What is assumed | in doubt: once in `damage`, a node called its copy damaged 0.6 s after `status` was healthy, and discarded it | held (all runs): no copy was found damaged after `status` was healthy. Its scripts pass | held in all runs since the fix in `c9a5a06`, and in six returns of a log node at `5f94ee2`. It was broken at `71ec31a` (`two-faults`): 1.5 s after `status` was healthy, a log node that had been away discarded its sound copy | held (all runs): no copy was found damaged after `status` was healthy | held (all runs): no copy was found damaged after `status` was healthy | held (all runs): no copy was found damaged after `status` was healthy | held (all runs): no copy was found damaged after `status` was healthy | held (all runs): no copy was found damaged after `status` was healthy | `log_has_copies_ignores_snapshots.py`, `status_counts_copies_that_were_deleted.py`, `status_is_healthy_without_any_snapshot_in_s3.py` |
| P68 | `status` works in any state of the cluster, lists every process of each node, and exits with 1 during a crash loop. | contract: Commands; running.md: On one machine | held (all runs), for its exit status and its pids | partly (all runs): held for its pids; there was no crash loop | held (all runs), and in a crash loop (`recoveries`) | held (all runs), for its pids | held (all runs), for its pids | held (all runs), for its pids | held (all runs), for its pids | held (all runs), for its pids |  |
| P69 | A supervisor restarts its node's programs, and the watchdog restarts a dead node and leaves a paused one alone. | running.md: top, On one machine | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P70 | `down` stops every process, and the data stays. | `down --help` | held (`sheet`) | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) | held (`sheet`) | **BROKEN** (`ray`): `down` crashed, as part of P74's bug | held (`sheet`) |  |
| P71 | `ready` fails until that node has caught up; `/readyz` says `up` only if a read was just answered. | deployment.md: One node on each machine; operations.md: Looking | partly (`sheet`): only that `/readyz` answers | partly (`sheet`): only that `/readyz` answers | partly (`upkeep`): `/readyz` failed while the workers were paused; not `ready` | partly (`remainder`): `ready` failed for a worker that could not catch up, and then passed. Not for a log node | partly (`upkeep`): `/readyz` failed while the workers were paused | not checked again | held (`remainder`, `upkeep`) | not checked again |  |
| P72 | `node` and `init` may be run in any order; `init` may be repeated, and never loads a second graph. | deployment.md: One node on each machine | not checked | held (`fleet`): `init` came before any node, and was repeated under load. Its script passes | held (`fleet`) | held (`nats`): `init` came before any node | held (`fleet`) | not checked again | held (`fleet`, `nats`) | held (`fleet`) | `second_init_makes_workers_skip_batches.py` |
| P73 | Loading checks every row before anything is saved; the last row of a vertex counts; if a loader fails or is silent for 90 s, nothing counts. | snapshots.md: Loading a graph | partly (`sheet`): a bad row stopped `up` | partly (`sheet`): a bad row stopped `up`. Its scripts pass | partly (`upkeep`, `sheet`): the last row of a vertex counted, and a bad row stopped `up` | held (`remainder`): after a loader with a bad row, and one that was silent for 90 s, nothing counted. The last check had the rest | partly (`upkeep`, `sheet`): the last row of a vertex counted, and a bad row stopped `up` | partly (`sheet`): a bad row stopped `up` | partly (`remainder`): held for a loader that failed, and one that fell silent | not checked again | `graph_folder_loads_removals_as_edges.py`, `loaders_with_overlapping_files_double_edges.py` |
| P74 | On Ray, lost workers are replaced after 10 to 20 s, replicas share no machine, and the cluster serves without the head or the placer. | deployment.md: On Ray | not checked | not checked. Its script passes | in doubt (`ray`): in four losses of a machine, new workers first answered after 28, 16, 15 and 13 s. In the slow case the placer had acted within 12 s. The rest held | **BROKEN** (`ray`), on full cores: new workers held their assignments 23, 29, 29 and 42 s after the loss. The placer had acted within 12 to 17 s | not checked again | not checked again | **BROKEN** (`ray`): after the head had restarted, a lost worker was never replaced. [Fixed afterwards](../bugs/ray_places_nothing_after_its_head_returns.md). Another took 18.4 s | held (`ray`): after the placer and the head had restarted, a lost worker was replaced after 18.6 s | `ray_placer_abandons_the_only_snapshots.py` |
| P75 | With your own NATS servers or S3, batches are still applied once and in order, and reads are exact, and fresh or marked. **Docs promise less: L8.** | deployment.md: An existing S3 bucket, An existing NATS cluster | not checked | partly (`s3`): held for S3; not your own NATS servers. Its scripts pass | partly (`s3`): held for S3; not your own NATS servers | held (`nats`), for your own NATS servers; the last check had S3. No disk of theirs was lost (L8) | partly (`s3`): held for S3 | partly (`s3`): held for S3 | partly (`nats`): held for your own NATS servers | partly (`s3`): held for S3 | `s3_snapshot_is_deleted_under_its_reader.py`, `resize_deletes_snapshots_under_nested_s3_prefix.py` |

## Resizing and rollouts

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P76 | During `resize` and `rollout`, clients keep their connections, writes never pause, and a node that fails is restarted or replaced as at any other time. | resizing.md: top, What happens | held (`storm-wide`, `two-replicas`), each with a worker killed | held (`s3`, `fleet`, `two-replicas`), with a worker killed in two of them. Its script passes | held (`s3`, `fleet`, `two-replicas`), for `resize` and `rollout`, with a worker killed | not checked again | held (`three-workers`, `s3`, `fleet`), for `resize` and `rollout`, with a worker killed. No write waited over 0.6 s | partly (`s3`): held for `resize`, with a worker killed | held (`three-workers`, `tls`, `fleet`), in the first two with a worker killed | held (`three-workers`, `s3`, `fleet`), in the first two with a worker killed | `resize_hands_over_to_workers_that_are_too_small.py` |
| P77 | One result never mixes two models, `result.model` names the one used, and after `rollout` returns it is the new one. | resizing.md: What clients see | held (`two-replicas`) | held (`two-replicas`) | held (`two-replicas`) | not checked again | held (`three-workers`) | not checked again | held (`three-workers`) | held (`three-workers`) |  |
| P78 | A `resize` that fails, is killed or meets `down` can be run again or undone, and the next `up` withdraws the new replicas or retires the old. | resizing.md: What happens | not checked | partly (`bounds`): held for a killed `resize`, undone by `resize` and by `up`. Its script passes | partly (`bounds`): held for a killed `resize` | held (`remainder`), for one that gave up and one that met `down`; the last check had a killed one | partly (`bounds`): held for a killed `resize` | not checked again | held (`bounds`, `remainder`, `three-workers`) | partly (`three-workers`): held for `down` | `withdrawn_resize_waits_out_its_timeout.py` |
| P79 | Once `resize` has returned, the old machines may all be switched off at once, and no data is lost. | resizing.md: Where the new workers come from | not checked | held (`fleet`), for the two old machines that had no new worker. Its script passes | held (`fleet`), for the two old machines that had no new worker | not checked again | held (`fleet`), for both old machines | not checked again | held (`fleet`) | held (`fleet`) | `rollout_leaves_snapshots_on_old_machines.py` |
| P80 | A model with other features, types, attributes or directions is refused by `rollout`. | resizing.md: top; types.md: Everywhere else | partly (`sheet`): held for another width of features | partly (`sheet`): held for another width of features. Its script passes | partly (`sheet`): held for another width of features | held (`others`), for types, attributes and directions; the last check had features | partly (`sheet`): held for another width of features | partly (`sheet`): held for another width of features | not checked again | partly (`sheet`): held for another width of features | `rollout_changes_direction_or_needs_kinds.py` |

## HTTP

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P81 | Over HTTP a named write may be repeated at any gateway: a repeat returns the first position and applies nothing. | http.md: Keeping the promises | held (all runs but `typed`), at one gateway | held (all runs but `typed`), at one gateway. Its script passes | held (all runs but `typed`), at one gateway | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | `http_query_merges_different_writes.py` |
| P82 | Reads over HTTP, as JSON or Arrow, are exact, fresh or marked, honour `at_least`, and never go backwards if `seen` (under 1 KB) is passed on. | http.md: Keeping the promises, Arrow | held (all runs but `typed`), at one gateway | held (all runs but `typed`), at one gateway | held (all runs but `typed`), at one gateway | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P83 | 400, 413, 415 and 429 mean that nothing was applied, 503 that this attempt did nothing, and 504 carries the writer and sequence to repeat. | http.md: Errors | held (all runs but `typed`), for 400, 429, 503 and 504 | held (all runs but `typed`), for 400, 429, 503 and 504. Its script passes | held (all runs but `typed`), for the statuses that occurred | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | `http_write_is_applied_after_overloaded.py` |
| P84 | Ids, positions and sequences of 63 bits travel exactly; a body may have 16 MB, a read 10,000 ids (100,000 by Arrow), and a timeout 300 s. | http.md: top, Errors, Arrow | held (`sheet`, and all runs but `typed`) | held (`sheet`, and all runs but `typed`) | held (`sheet`, and all runs but `typed`) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |

## Ingest and connectors

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P85 | An `ingest` that is killed and run again applies each row of each file exactly once, in order; so does a pipe with `--writer`. | data.md: Ingest; `ingest --help` | held (all runs but `typed`): 330 files, 1,638 kills | held (all runs but `typed`): 55 files. On full cores, many of the 2,592 kills came before a first write. Its script passes | held (all runs but `typed`): 128 files, 1,028 kills | held, but on full cores only one file was finished in a run | held (all runs) | held (all runs) | held (all runs) | held (all runs) | `ingest_takes_other_type_folders_as_the_only_type.py` |
| P86 | Running the same command again carries on to the end, and `ingest` waits out a cluster that is busy or has lost a node. **Docs promise less: L9.** | data.md: Ingest | **BROKEN** (`ingest_rerun_stops_after_a_late_request.py`) | held (all runs but `typed`). Its script passes | held (all runs but `typed`) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P87 | A file that has grown carries on; if a row that was applied has changed, `ingest` stops; a bad row stops it and is named, and can be mended. | data.md: Ingest | held (`sheet`) | held (`sheet`). Its script passes | held (`sheet`) | not checked again | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) | `ingest_ignores_parquet_checksums.py` |
| P88 | `ingest --follow` applies each Kafka record or PostgreSQL change exactly once, whichever process is killed or paused, and however long the cluster is away. **Docs promise less: L10.** | connectors.md: top | not checked | held (`connectors`), for 182 kills and pauses of connectors. The broker was not Apache Kafka. Its scripts pass | held (`disks`, `connectors`), for 229 kills and pauses of connectors. The broker was not Apache Kafka | held (`connectors`), for 133 kills and pauses of connectors. The broker was not Apache Kafka | not checked again | held (`connectors`), for 54 kills and pauses of connectors. The broker was not Apache Kafka | held (`connectors`), for 71 kills and pauses of connectors. The broker was not Apache Kafka | held (`connectors`). The broker was not Apache Kafka | `postgres_new_partition_loses_deletes.py`, `postgres_rewrite_during_copy_drops_a_table.py`, `postgres_slot_advanced_during_copy.py`, `kafka_forgotten_partition_never_resumes.py` |
| P89 | Inserts, updates and deletes of mapped rows become the documented changes of edges and features, and a mapping that does not fit the model stops the connector before it reads. | connectors.md: The mapping file | not checked | partly (`connectors`): held for inserts, updates and deletes in PostgreSQL. Its scripts pass | partly (`disks`, `upkeep`): held for inserts, updates and deletes in PostgreSQL | held (`connectors`, `remainder`), also for Debezium's envelopes, and for a mapping that does not fit | partly (`upkeep`): held for a row of PostgreSQL that was spoilt and mended | held (`connectors`, `remainder`), also for Debezium's envelopes. Not for its backfills | partly (`connectors`): held for inserts, updates and deletes | partly (`connectors`): held for inserts, updates and deletes | `postgres_moving_a_row_removes_its_edges.py`, `postgres_renumbering_zeroes_features.py`, `postgres_table_named_two_ways.py`, `postgres_changed_mapping_is_accepted.py` |
| P90 | Only committed Kafka transactions are read, order holds within a partition, and several processes may share the partitions. | connectors.md: Kafka | not checked | held (`connectors`), with two processes. The broker was not Apache Kafka | held (`disks`), with two processes. The broker was not Apache Kafka | held (`connectors`), with two processes. The broker was not Apache Kafka | not checked again | held (`connectors`), with two processes. The broker was not Apache Kafka | held (`connectors`), with two processes. The broker was not Apache Kafka | held (`connectors`), with two processes. The broker was not Apache Kafka |  |
| P91 | PostgreSQL's first copy is of one moment, even if interrupted; later transactions apply in order of commit, each as one batch if it fits in 8 MB; a second process stands by. | connectors.md: PostgreSQL | not checked | partly (`connectors`): held for the copy, order, standing by, and 12 backups with whole transactions; none was large. Its scripts pass | partly (`disks`): held for the copy, order, standing by and whole transactions; none was large | held (`connectors`, `remainder`), also for a transaction of 7.2 MB | not checked again | held (`connectors`, `remainder`) | held (`connectors`) | held (`connectors`, `remainder`) | `postgres_large_transaction_wedges_connector.py`, `postgres_applies_another_clusters_copy.py` |
| P92 | A bad record stops the connector after what precedes it, or is on disk in the dead-letter file before the cluster moves past it; the valid part of a change is still applied. | connectors.md: Bad records | not checked | not checked. Its scripts pass | held (`upkeep`): 300 bad records of Kafka, with four kills, and a row of PostgreSQL that was spoilt and mended | not checked again | held (`upkeep`) | not checked again | held (`upkeep`), for Kafka and PostgreSQL | not checked again | `dead_letter_torn_by_a_full_disk.py`, `kafka_arrow_record_crash_loops.py`, `postgres_truncated_partition_is_silent.py`, `postgres_dead_letter_is_empty.py` |
| P93 | A connector waits for a cluster or source that has gone away, and stops rather than go on wrongly: lost offsets, a remade topic or table, a dropped or foreign slot, a restored cluster. | connectors.md: When it stops | not checked | partly (`connectors`): they waited for the cluster, and for PostgreSQL through two crashes. Its scripts pass | partly (`disks`): they waited for the cluster, and for PostgreSQL through a crash | partly (`remainder`): it stopped for a remade topic or table, a dropped or foreign slot, and a new or restored cluster. Not for lost offsets | not checked again | partly (`remainder`): it stopped for a remade topic or table, a dropped or foreign slot, and a new or restored cluster. Not for lost offsets | not checked again | partly (`remainder`): held for its two trials of connectors that must stop | `kafka_remade_topic_is_skipped.py`, `kafka_retention_unnoticed_on_quiet_partition.py`, `postgres_restored_database_is_skipped.py`, `postgres_swapped_table_is_not_followed.py`, `kafka_outage_during_login_stops_connector.py` |
| P94 | The Feast store gives each row's embedding, position, mark and model, never goes back within a process, raises `Unavailable` after `timeout_s`, and refuses writes. | serving.md: Feast | not checked | not checked. Its script passes | held (`recoveries`), for 620 reads of one store during faults | not checked again | not checked again | partly (`recoveries`): held for the reads of one store during faults | not checked again | partly (`recoveries`): held for the reads of one store during faults | `feast_first_read_ignores_its_timeout.py` |

## Dumps, backups and upgrades

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P95 | A dump has every vertex with an edge or features, and no other, all exact at one position that covers every write acknowledged before the command began. | data.md: Dump | held (all runs): 365 dumps | held (all runs): 427 dumps | held (all runs): 212 dumps | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) |  |
| P96 | During a dump, writes and reads go on, and no read is marked because of it (except by a worker among many that runs out of room). | data.md: Dump | partly: no read was marked between faults, with a dump about every 15 s | partly: as for P31, with a dump about every 15 s | partly: as for P31, with a dump about every 15 s | not checked again | partly: as for P31, with a dump about every 20 s | partly: as for P31, with a dump about every 20 s | partly: as for P31, with a dump about every 20 s | partly: as for P31, with a dump about every 20 s |  |
| P97 | A backup is exactly the graph at one position, with the model, and is made while the cluster serves. | snapshots.md: Backups | held (all runs): 228 made under load and faults | held (all runs but `typed`): 263 made under load and faults. Its script passes | held (all runs but `typed`): 133 made under load and faults | held (all runs) | held (all runs) | held (all runs) | held (all runs) | held (all runs) | `backup_across_a_resize_fails.py` |
| P98 | A backup restores into a cluster of any size or release, and sending again the batches above its position gives the same graph. | snapshots.md: Backups | partly (`sheet`): held into another size, on this release | partly (`sheet`, `upgrade`): held into another size, and into `ea0779a`. Its script passes | partly (`sheet`, `upgrade`): held into another size, and into `ea0779a` and `32cb6ec` | partly (`remainder`): held into another size | partly (`sheet`, `upgrade`): held into another size, and into `3266c08` and `4293658` | partly (`sheet`, `upgrade`): held into another size, and into `3266c08` and `4293658` | not checked again | partly (`sheet`, `upgrade`): held into another size, and into `3266c08` and `4293658` | `restore_beside_running_workers.py` |
| P99 | A release opens the data of `86ecb11` and `ea0779a`, keeping the graph, positions, tokens and partitioning, and still applies a repeated write or an interrupted `ingest` only once. | operations.md: Upgrades | not checked | partly (`upgrade`): held for the graph and for `ingest`, from `86ecb11` through `ea0779a`; not `seen` tokens | partly (`upgrade`): held for the graph and for `ingest`, from `86ecb11` through `ea0779a` and `32cb6ec`; not `seen` tokens | not checked again | partly (`upgrade`): held from `3266c08` and `4293658`, also after a kill under load, with `seen` tokens. Not from the two older releases | partly (`upgrade`): held from `3266c08` and `4293658`, also after a kill under load. Not from the two older releases | not checked again | partly (`upgrade`): held from `3266c08` and `4293658`. Not from the two older releases |  |
| P100 | Mixing releases causes errors or an outage, and no wrong answer: every unknown format is refused, naming both. | operations.md: Upgrades | not checked | partly (`upgrade`): held for commands of both releases, and for a writer left running | partly (`upgrade`): held for commands of all three releases, and for a writer left running | not checked again | partly (`upgrade`): held for commands of `3266c08` and `4293658`, and for a writer left running | partly (`upgrade`): held for commands of `3266c08` and `4293658`, and for a writer left running | not checked again | partly (`upgrade`): held for commands of `3266c08` and `4293658`, and for a writer left running |  |
| P101 | Nodes of releases with the same formats can be restarted one at a time, and with two replicas readers do not notice. | operations.md: Upgrades | not checked | held (`fleet`), with one release | held (`fleet`), with one release | not checked again | not checked again | held (`fleet`), with one release | not checked again | not checked again |  |

## Export, types and attributes

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P102 | All six promises hold for every model that exports; any other is refused with `InvalidInput`, never with a crash or a file that computes something else. **Docs promise less: L11.** | contract: Models as people train them; models.md: What is refused | partly (`typed`): held for one model with types and attention | partly (`typed`, `families`): held for one model under faults, and 16 in one process. Its scripts pass | partly (`typed`, `families`): held for one model under faults, and 16 in one process | not checked again | partly (`families`): held for 16 models in one process | partly (`typed`, `families`): held for one model through faults, and for 16 in one process | not checked again | partly (`typed`): held for one model through faults | `export_serves_another_computation.py`, `export_misses_what_python_decides.py`, `squared_differences_lose_precision.py`, `cluster_cannot_start_with_a_model_over_8_mb.py`, `export_translates_some_things_wrongly.py`, `export_misses_rounding_on_a_gpu.py`, `export_makes_a_sparse_matrix_dense.py` |
| P103 | The listed convolutions, attention, aggregators, row functions, link predictors and embedding tables export, in any order and width, up to 16 rounds. | models.md: What can be exported | not checked | partly (`families`): held for 16 convolutions, one with 16 rounds; not link predictors, tables or `to_hetero` | partly (`families`): held for 16 convolutions, one with 16 rounds; not link predictors, tables or `to_hetero` | held (`others`), for a link predictor, a table and `to_hetero`; the last check had the convolutions | partly (`families`): held for 16 convolutions | partly (`families`): held for 16 convolutions | not checked again | not checked again |  |
| P104 | `save_graph` and then `up`, and also `serve`, reproduce the model's own output on the example, self loops included. | contract: Models as people train them | partly (`typed`): held for that model, in a cluster | partly (`typed`, `families`): held for those models. Its scripts pass | partly (`typed`, `families`): held for those models | not checked again | partly (`families`): held for those models | partly (`typed`, `families`): held for those models | not checked again | partly (`typed`): held for that model | `save_graph_keeps_only_101_vertices.py`, `up_takes_a_graph_saved_for_another_model.py`, `gcn_averages_the_weights_of_self_loops.py` |
| P105 | `serve` has the same methods as `connect`, and gives the same bits as a cluster. | contract: Models as people train them | not checked | partly (`families`): held for one model's bits. Its scripts pass | partly (`families`): held for one model's bits | held (`others`), for its methods; the last check had the bits | partly (`families`): held for one model's bits | partly (`families`): held for one model's bits | not checked again | not checked again | `interrupted_serve_doubles_edges.py`, `closing_serve_leaves_a_read_waiting.py` |
| P106 | Direction is inferred from the example and printed; `direction=` overrides it, and is required for a sampled batch; a `rev_` type is kept for you, and writing it is an error. | contract: Models as people train them; models.md: Direction | not checked | partly (`families`, `typed`): held for inference and `direction=`. Its script passes | partly (`families`, `typed`): held for inference and `direction=` | held (`others`), for a sampled batch and a `rev_` type; the last check had the rest | partly (`families`): held for inference and `direction=` | partly (`families`): held for inference and `direction=` | not checked again | not checked again | `direction_both_merges_a_type_with_its_reverse.py` |
| P107 | Each vertex type has its own ids (to 2^56-1), widths and weights; there may be 128 types of vertex and 256 of edge. | contract: Models as people train them; types.md: Types | partly (`typed`): held for three types of vertex | partly (`typed`): held for three types of vertex | partly (`typed`): held for three types of vertex | held (`others`): the id 2^56-1, and 128 types of vertex with 256 of edge, in one process | not checked again | partly (`typed`): held for three types of vertex | not checked again | partly (`typed`): held for three types of vertex |  |
| P108 | Attributes belong to one copy of an edge, and a removal takes one copy with exactly those attributes, or nothing. | contract: Models as people train them; types.md: Attributes | held (`typed`) | held (`typed`) | held (`typed`) | not checked again | not checked again | held (`typed`) | not checked again | held (`typed`) |  |
| P109 | A column or attribute that the model needs and lacks, or that looks meant for it and is unused, is an error. | contract: Models as people train them; types.md: What is refused | not checked | held (`families`) | held (`families`) | not checked again | held (`families`) | held (`families`) | not checked again | not checked again |  |
| P110 | A plain GraphSAGE `state_dict` and files of earlier versions load, and serving never imports torch. | contract: The model; models.md: The file | partly (all runs, `sheet`): a `state_dict` loads, and no server has torch | partly (all runs, `sheet`): a `state_dict` loads, and no server has torch | partly (all runs, `sheet`): a `state_dict` loads, and no server has torch | not checked again | partly (all runs, `sheet`): a `state_dict` loads, and no server has torch | partly (all runs, `sheet`): a `state_dict` loads, and no server has torch | not checked again | not checked again |  |

## Security

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P111 | Everything listens on loopback unless given `--host`, and every port needs a token, but for the gateway's health checks. | security.md: top | partly (`sheet`): all ports are on loopback, and the gateway needs a token | partly (`sheet`, `hostile`): all ports are on loopback, and the gateway and the log's ports need a token. Its script passes | partly (`sheet`, `disks`): all ports are on loopback, and the gateway and the log's ports need a token | held (`ports`): none of 18 ports answered a wrong token, in any of four protocols | partly (`sheet`): all ports are on loopback, and the gateway needs a token | held (`ports`, `sheet`): no port answered a wrong token | not checked again | held (`ports`, `sheet`): no port answered a wrong token | `empty_token_opens_the_cluster.py` |
| P112 | The servers enforce the roles: a read token cannot write, a write token cannot forge a cut, write to the registry, commit a batch twice or read the log, and stores, loaders and the exchange take only the admin token. **Docs promise less: L12.** | security.md: Tokens | partly (`sheet`): a read token cannot write through the client or HTTP | partly (`hostile`, `sheet`): held for 2,160 attacks on the log's ports, during faults, and for HTTP. Its scripts pass | partly (`disks`): held for 2,384 attacks on the log's ports, during faults | partly (`hostile`, `ports`): held for over 4,600 attacks on the log's ports, and for the stores. Not loaders or the exchange | partly (`sheet`): a read token cannot write through the client or HTTP | partly (`hostile`, `ports`, `sheet`): held for 960 attacks on the log's ports, and for the stores. Not loaders or the exchange | not checked again | partly (`hostile`, `ports`, `sheet`): held for the log's ports and the stores. Not loaders or the exchange | `read_token_overwrites_the_registry.py`, `write_token_poisons_the_log_for_ever.py`, `reader_makes_log_nodes_discard_their_disks.py`, `one_header_from_a_writer_kills_the_log.py` |
| P113 | `tokens/`, `cluster.json` and `client.json` can be read only by their owner. | security.md: top; running.md: On one machine | held (`sheet`) | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) | held (`sheet`) | not checked again | held (`sheet`) |  |
| P114 | After `rotate-tokens` the old tokens stop working, and data, positions, sequences and `seen` tokens are kept; if interrupted, it can be run again. | security.md: Changing the tokens | held (`sheet`), not interrupted | held (`sheet`), not interrupted | held (`upkeep`), killed at four moments | not checked again | held (`upkeep`, `sheet`), killed at four moments | partly (`sheet`): held, but it was not interrupted | partly (`upkeep`): held when it was killed and run again | partly (`sheet`): held, but it was not interrupted |  |
| P115 | With `--tls`, all TCP traffic uses TLS 1.3 and trusts only the cluster's authority, a reader or writer cannot pose as a node, and UDP is signed. | security.md: Encryption | not checked | partly (`s3`): a cluster with TLS serves; nobody listened or posed. Its script passes | partly (`s3`): a cluster with TLS serves | partly (`ports`): each of 1,054 flows was TLS, no port took TLS 1.2, and only the admin could pose as a node. Not that UDP is signed | partly (`s3`): a cluster with TLS serves | partly (`ports`, `s3`): held for TCP. Not that UDP is signed | not checked again | partly (`ports`, `s3`): held for TCP. Not that UDP is signed | `local_user_taps_the_encrypted_exchange.py` |
| P116 | Connections without a token (1,024, for 5 s each) cannot take the place of one that has shown it. | security.md: Tokens; operations.md: What can grow | not checked | held (`bounds`, `hostile`), for 1,500 at a port | held (`disks`), for 1,500 at a port | held (`hostile`), for 1,500 at a port | not checked again | held (`hostile`) | held (`bounds`) | held (`hostile`) |  |
| P117 | Ids are assigned to workers by a random key, which is in no status, gateway answer, log, dump or backup. | security.md: Ids from outsiders | not checked | held (`bounds`) | held (`bounds`) | not checked again | held (`bounds`) | not checked again | held (`bounds`) | not checked again |  |
| P118 | No batch, read, frame, snapshot or model file can crash or hang a decoder; a bad batch is skipped whole by every worker alike, and a bad snapshot is never partly applied. | security.md: Untrusted bytes | not checked | partly (`hostile`, `garbled`): held for junk and altered batches sent to the log. Its scripts pass | partly (`disks`): held for junk sent to the log | partly (`hostile`, `ports`): held for junk sent to the log, and 20,000 altered messages at our other ports. Not snapshots or model files | not checked again | partly (`hostile`, `ports`): held for junk at the ports. Not snapshots or model files | not checked again | partly (`hostile`, `ports`): held for junk at the ports | `batch_that_only_the_client_refuses_exhausts_workers.py`, `small_arrow_body_fills_gateway_memory.py` |
| P119 | No message or file is a pickle, and a kernel cache that belongs to another user is refused. | security.md: Pickle | not checked | partly (`bounds`): held for the cluster's files and for the cache; not messages | partly (`bounds`): held for files and the cache | held (`ports`): no pickle crossed the wire; the last check had files and the cache | partly (`bounds`): held for files and the cache | partly (`ports`): no pickle crossed the wire | partly (`bounds`): no file was a pickle | partly (`ports`): no pickle crossed the wire |  |

## Bounds

| | promise | source | at `4293658` | after the fixes | from `32cb6ec` on | from `3266c08` on | from `9fb99d84` on | at `bcf28313` | from `821b3bc3` on | at `8c92d55d` | also broken by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P120 | At 95% of a worker's memory limit, reserve included, writes that grow the graph get `Overloaded`, while removals, reads and `resize` go on; what was admitted survives its dearest window, a snapshot, a dump and a restart. **Docs promise less: L13.** | operations.md: Memory | partly (`no-room`): writes were refused with the reason, and no worker died; its memory was not measured | partly (`no-room`): writes were refused with the reason, and no worker died; its memory was not measured. Its scripts pass | partly (`no-room`): floods were refused with the reason, and no worker died. The refusals put the workers at 68 to 71% of their limit, so 95% was not tried. The documents no longer promise less (L13) | held (`remainder`): refused at 95%. Removals, reads, a dump, a restart and `resize` went on, and the worker peaked at 57% of its limit | partly: two workers of 600 MiB were filled until writes were refused. Removals and a dump went on, and they peaked at 63% of the limit | not checked again | held (`remainder`), at 700 MiB | not checked again | `hubs_of_an_rgcn_exceed_the_memory_limit.py`, `removals_at_one_vertex_exceed_the_memory_limit.py`, `restart_after_churn_exceeds_the_memory_limit.py`, `removed_vertices_fill_a_worker_and_writes_stay_refused.py`, `connector_batch_outgrows_worker_memory.py` |
| P121 | At 80% of a limit on vertices, arcs, neighbours or degree, writes that grow the graph are refused. | operations.md: What can grow | not checked | not checked | partly (`giant`): one vertex was refused at 79.2M distinct edges, and reads and removals went on. Not the other three limits | not checked again | not checked again | not checked again | partly (`giant`): held for neighbours | not checked again |  |
| P122 | The log holds at most 16 GiB that no snapshot covers, and keeps 96 MiB plus twice the largest snapshot free; beyond either, writes get `Overloaded` with the reason. | log.md: Limits | partly (`disks`, `no-room`): held for free room; not the 16 GiB | partly (`disks`, `no-room`): held for free room; not the 16 GiB | partly (`disks`): held for free room; not the 16 GiB | not checked again | partly (`disks`): held for free room; not the 16 GiB | partly (`disks`): held for free room; not the 16 GiB | partly (`disks`): held for free room; not the 16 GiB | not checked again |  |
| P123 | At 100,000 named writers a new name gets `Overloaded`, and known names go on; automatic sessions are bounded at 100,000 and renew themselves. | contract: Python client; operations.md: What can grow | partly (`sheet`): held for names; not sessions | partly (`sheet`): held for names; not sessions | partly (`sheet`): held for names | held (`remainder`), for sessions; the last check had names | partly (`sheet`): held for names | partly (`sheet`): held for names | not checked again | partly (`sheet`): held for names |  |
| P124 | Connections with a token (4,096), unread answers, a client's writes in flight (256 MiB), a gateway's large bodies (8) and the sequencer's queue (20,000) are bounded, with the documented refusal. | operations.md: What can grow | not checked | partly (`bounds`): held for a gateway's connections, and for writes in flight | partly (`bounds`): held for writes in flight | partly (`ports`): held for a gateway's large bodies | not checked again | partly (`ports`): held for a gateway's large bodies | partly (`bounds`): held for connections, and a client's writes in flight | not checked again |  |
| P125 | Snapshots, broken uploads, `output.log` (32 MiB), unfinished dumps, registry keys, model files and compiled kernels do not accumulate. | operations.md: What can grow | not checked | not checked. Its scripts pass | partly (`upkeep`): held for snapshots, keys and models over eight rollouts, output and kernels, and for unfinished dumps since the fix in `b356cd5`. Before it, a dump that was killed before its first file left an empty folder for ever. Not uploads | held (`ports`), for broken uploads; the last check had the rest | partly (`upkeep`): held for all but uploads | partly (`ports`): held for broken uploads | partly (`upkeep`): held for all but broken uploads | not checked again | `slow_store_fills_a_healthy_disk.py`, `rollouts_use_up_all_ports.py` |
| P126 | Over an hour of faults no program's memory, descriptors or threads, and no node's disk, grows over 10% beyond what the graph explains. | soak.md: When it holds | not checked | not checked | partly ([the soak](soaks.md#the-threaded-worker), at `32cb6ec`): nothing grew in the hour, but its faults ended after 21 minutes | held ([the soak](soaks.md), at `3266c08`): nothing grew beyond its limit in an hour of 60 faults | not checked again | not checked again | not checked again | held ([the soak](soaks.md#the-threaded-worker), at `821b3bc3`): nothing grew beyond its limit in an hour of 60 faults |  |

## Where the documents promise less than the brief or the contract

The brief and the contract win. Each of these is a gap to close or to agree with the customer, and not a promise that has been met.

| | the brief or contract | the documents at `4293658` | the documents now |
|---|---|---|---|
| L1 | Hubs do not push others past 2 s, and all six promises hold for every model that exports (P5, P102). | Only two-layer GraphSAGE is rated. GCN, attention and any third layer "cost a pass over much of the graph in nearly every window" (models.md: What each costs). The largest hub measured for fan-out has 1M followers, not 25M. | The same. |
| L2 | 1.5M updates and 40M reads a second on 250 machines, with skew (P6). | Every read was fresh at 150,000 updates a second on 125 machines (README.md, last paragraph). Balance is within 1.25 of the mean "not always" (performance.md). | The same. |
| L3 | A pause of any one machine leaves no old row unmarked (P29). | A machine that is frozen along with its clocks "could leave old rows unmarked for 2 s" (guarantees.md: What is assumed). | Narrower: only for a client that has just connected, or was frozen too, until the worker next hears from the log, and for at most 2 s. That is a known issue. |
| L4 | No row is stale while healthy and within the rated load (P31). | The soak missed freshness three times of three at the rated load (soak.md). Reads, an `ingest` without `--rate`, a dump, or other programs can each make rows stale. This version has no ten-minute rating. | The same. |
| L5 | Saved through any one machine's fault; the contract has no exception for what came before (P58). | "A log server does not start while another log node cannot be heard", so one node's outage and a mere restart of another stop writes until an operator acts or the first returns (guarantees.md: Known weak spots). | Narrower: only a restart of a whole node waits. That is a known issue. |
| L6 | Writes stop only until the faults are over (P58), and a slow disk costs under 4 s (P55). | A crash during a refill "may wait 30 s", and writes once stopped for 35 s. A slow disk stopped writes for 8 s in one run, and 4.3 s was seen under loss (guarantees.md). | The 30 s and 35 s are gone from the documents, and were not seen. The 4.3 s is said to be fixed. |
| L7 | A saved batch has copies that survive a lost disk (P67). | "A block that rots while its server runs is noticed only at the server's next start", so `healthy` can be said of a damaged copy. A damaged copy "goes on voting" (log.md). | Narrower: a running server's files are read again, at two minutes for each GiB. A damaged copy still goes on voting. |
| L8 | Saved through a lost disk (P75). | With your own NATS servers "acknowledged batches can be lost", and no fault has been tested with snapshots in S3 (deployment.md; guarantees.md: Not tested). | The same for your own NATS servers. Faults have been tested with S3 (`s3`). |
| L9 | `ingest --help`: "If interrupted, run the same command again" (P86). | The rerun may stop with `another process is ingesting`: "Not fixed. Run it again" (guarantees.md; data.md). | Closed. |
| L10 | Exactly once (P88). | Debezium's own repeats are applied twice, a Kafka transaction is not one batch, and a backup records no offsets. Apache Kafka has never been run (connectors.md). | Narrower: Debezium's repeats are recognised from any database within a partition's last 10,000 records, and further back if its log has a known order or the topic still has their first copies. Other repeats are a known issue. A backup records which slots and topics it holds, but no offsets. The rest is the same. |
| L11 | "Never a file that computes something else" (P102). | Export "cannot see a Python branch on a size", nor CUDA autocast, and serves a vertex count written into a model as a constant. Several self loops under GCN take their mean, where PyG takes the last (models.md). | Closed in the documents: export tries both sides of a branch and a GPU's rounding, and refuses what it cannot serve. |
| L12 | `Unauthorized` for a token that is too weak; once, whatever happens (P112, P13). | Holders of one token can overhear and disturb each other, and use each other's names. `writers forget --erase`, and a restore, let a repeat apply again (security.md; operations.md). | Narrower: overhearing is gone from the documents. Writers can still use each other's names, and `--erase` is the same. |
| L13 | Under overload nothing worse than slowing, refusing or marking (P120). | Two cases "can cost a nearly full worker one restart", and below 1 GiB "the largest window may not fit" (operations.md: Memory). | Closed: both sentences are gone, and windows are made to fit a small limit. |

## The runs

`python -m checks.strict.run SCENARIO FOLDER` records a scenario, and `python -m checks.strict.checker FOLDER` judges it. `sheet` and `hubs` are
modules of `checks.strict`, and `typed` is `checks/typed` with six faults. Each scenario ran once, and `gray-log` once more with ten chosen
faults. Every node was its own process, on one crowded machine, with three to seven cores for a cluster and its clients.

| scenario | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|---|
| `two-replicas` | 21 | 41,385 | 13.3M | nothing |
| `crowd-relays` | 11 | 20,623 | 3.7M | nothing |
| `worker-links` | 16 | 24,817 | 3.0M | a takeover from a marooned worker, which is right: the rule was mended |
| `storm-wide` | 17 | 36,180 | 3.6M | 6.8 s of refusals in a crash loop that the fault caused, as documented |
| `no-room` | 13 | 15,083 | 2.0M | three refusals for memory just after a flood, as documented |
| `doubles`: two log nodes at once | 17 | 47,253 | 18.0M | **P58** |
| `damage`: files flipped, cut, zeroed or deleted | 24 | 51,858 | 8.8M | P67, once |
| `disks`: power losses; frozen, slow and full disks | 17 | 27,011 | 4.7M | nothing |
| `dying-disks`: every call fails | 6 | 14,988 | 2.4M | that node's programs exit until its disk is back |
| `gray-log`: only large packets, only TCP, a narrow link | 28 | 58,082 | 9.0M | **P55** |
| `gray-workers` | 15 | 31,795 | 4.5M | 0.3 s of marks, while the other replica waited for a core |
| `gray-relays` | 19 | 36,177 | 5.3M | nothing |
| `stragglers` | 10 | 31,527 | 4.3M | **P50** |
| `spares` | 13 | 26,603 | 4.1M | 6.9 s of refusals while a starved worker replayed, as documented |
| `small-grid`: 17 workers, 3 split vertices | 5 | 9,486 | 1.3M | nothing |
| `trial`: a bare `up` | 9 | 12,733 | 1.7M | nothing |
| `typed` | 6 | 7,868 | 0.1M | nothing |
| **all** | **247** | **493,469** | **89.6M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

## The runs after the fixes

Someone else, who had not written the code, made these. Clients had the read or the write token, but for one writer and the commands. Every node was its own process.
A cluster and its clients had three cores, which were nearly always full, so the times are worse than a user's should be. No run was repeated but as shown.

| scenario | commit | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|---|
| `hostile` | `5fcfb65` | 11 | 17,700 | 3.0M | nothing |
| `two-faults` | `5fcfb65` | 9 | 16,471 | 4.5M | **P31**: 7 refusals for memory, with memory to spare |
| `connectors` | `5fcfb65` | 13 | 17,746 | 3.2M | Kafka's records did not arrive. A plain consumer lost them too: after an abort, the broker hides that producer's records. Aborts now have their own producer |
| `connectors`, with that mended | `5fcfb65` | 13 | 17,966 | 3.8M | 32 marked reads and 2 refusals, on full cores |
| `fleet` | `5fcfb65` | 11 | 28,171 | 5.3M | on full cores, writes resumed 13.3 s after everything was started, and `status` once took 60.5 s to be healthy |
| `waiting` | `5fcfb65` | 12 | 32,366 | 4.2M | **P31**: 10 refusals, 5 of them for memory |
| `s3` | `5fcfb65` | 11 | 19,299 | 2.5M | nothing |
| `garbled` | `5fcfb65` | 5 | 8,705 | 1.4M | 5 marked reads, on full cores |
| `typed` | `5fcfb65` | 8 | 13,287 | 0.3M | nothing. It judges no times: its 11 rounds did not keep up, and writes were refused for up to 8.7 s |
| `gray-log` | `5b9959d` | 18 | 32,104 | 5.9M | **P55**: 4.7 s |
| `gray-log`, that fault six times | `5b9959d` | 6 | 7,947 | 2.0M | **P55**: 9.0 s |
| `doubles` | `5b9959d` | 17 | 31,932 | 7.3M | nothing |
| `disks`, with three that die | `5b9959d` | 20 | 31,154 | 6.1M | that node's programs exit until its disk is back, as before |
| `damage` | `5b9959d` | 24 | 38,211 | 7.5M | nothing |
| `garbled-routes` | `5b9959d` | 4 | 7,215 | 1.3M | nothing. But one client got an altered record of the registry, and stopped following the workers. The documents assume that this cannot happen |
| `waiting`, three stops of the log, after the fix for P31 | `b04f163` | 3 | 8,332 | 1.0M | nothing |
| `two-replicas`: workers' faults, and a rollout | `b04f163` | 7 | 12,169 | 2.6M | nothing |
| `no-room` | `dc82b3d` | 13 | 15,077 | 2.2M | nothing |
| `stragglers` | `dc82b3d` | 10 | 24,938 | 4.3M | nothing |
| `spares` | `dc82b3d` | 13 | 26,485 | 4.8M | nothing |
| `gray-relays` | `dc82b3d` | 19 | 31,485 | 5.6M | 6 marked reads, while the other replica waited for a core |
| `gray-log`, that fault six times, after the fix for P55 | `d68f98b` | 6 | 11,238 | 2.1M | nothing: at most 2.6 s |
| `gray-log`, after that fix | `d68f98b` | 18 | 30,579 | 5.6M | nothing: at most 3.1 s |
| `waiting`, after the fix for P31 | `d68f98b` | 12 | 37,275 | 4.0M | nothing |
| **all** | | **283** | **517,852** | **90.6M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

The others are trials without that load: `families` at `5fcfb65`, `bounds` there and at `5b9959d`, and `sheet`, `altered` and `hubs` at `b04f163`.
`upgrade` is the developers' own `benchmarks/upgrade.py`, at `5b9959d`. Three trials failed at first by their own mistakes, and were mended. All then held but
`overload_keeps_the_pace` (P38, P39), which passed in one run of three; in the last two its clients had a core of their own.

The judge caught all nine errors that `checks.strict.corrupt` planted for the newer rules.

Of the first check's scenarios, `crowd-relays`, `worker-links`, `storm-wide`, `gray-workers`, `small-grid` and `trial` were not run again, so no run of this check had split vertices.

## The runs from `32cb6ec` on

A third person, who had not written the code, made these. Every node was its own process. A cluster and its clients had five cores, which were
about 75% busy, or 95% with 17 workers or a crowd. Each ran once. A scenario with a * was given some of its own faults, and some of other scenarios.

| scenario | commit | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|---|
| `trial`: a bare `up` | `32cb6ec` | 9 | 11,255 | 1.7M | nothing |
| `recoveries`, with Feast | `32cb6ec` | 12 | 18,411 | 2.0M | nothing |
| `small-grid`: 17 workers, 4 split vertices | `bae4434` | 5 | 11,273 | 1.7M | 46 marked reads once `status` was healthy. The workers' logs show them waiting for cores |
| `gray-relays` *, with crowds and `maroon` | `dde188d` | 12 | 19,104 | 3.8M | nothing |
| `ray` | `ec22371` | 5 | 14,105 | 2.3M | **P74**: one new worker answered after 28 s, where the rule allows 25 |
| `two-faults` *, with a refill and rot | `71ec31a` | 8 | 14,140 | 3.7M | **P67**: a log node that had been away discarded a sound copy |
| `stragglers` *, with gray faults of the log | `9bf2696` | 9 | 18,819 | 3.3M | nothing |
| `disks` *, with a hostile guest and both connectors | `6242a2c` | 11 | 15,344 | 3.5M | writes resumed 10.4 s after `up` began, where the rule allows 10. A second cluster shared the cores |
| `fleet` * | `30cf690` | 5 | 10,488 | 1.6M | nothing |
| `s3` * | `43d6f7c` | 5 | 9,011 | 1.4M | nothing |
| `connectors` * | `43d6f7c` | 4 | 5,931 | 1.1M | nothing |
| **all** | | **85** | **147,881** | **26.2M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

The others are trials without that load: `upkeep` at `bae4434` and `bb6b56c`, and `giant` at `bb6b56c`. Six trials of `bounds` ran at `995dbeb`, and `sheet` and `altered` at `43d6f7c`.
`typed`, `families`, `hubs`, `garbled` and `no-room` were left for the second part.
Two trials of `upkeep` failed at first by their own mistakes, and were mended. The judge caught the seven errors that `checks.strict.corrupt` planted for its six new rules.

P46 was in doubt because the second check timed `status`, which also waits for copies, on full cores. It is now judged by the rows that a client gets.

P67's cause, until `c9a5a06`: a log node that returns replays the trims that it missed, and replaces one block many times in 0.2 s. The block can get an inode that it had before,
and the scrubber then takes it for the same file, changed. A kill and a restart alone showed it again, in one of three returns. It did not
in six with far smaller batches, nor in six with no snapshot due.

### The second part

A fourth person, who had not written the code, ran what was left, and then the main faults again on later commits. The cores, the rules and the * are as above.
Each ran once, and nothing in the check was changed.

| scenario | commit | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|---|
| `typed` | `00d3f60` | 8 | 10,817 | 0.2M | nothing. It judges no times, and shared its cores with `families` |
| `no-room` * | `00d3f60` | 7 | 6,457 | 1.0M | 4 refusals for memory once `status` was healthy, while the flood still ran |
| `two-replicas` *, with a rollout | `fc789ce` | 7 | 10,934 | 1.8M | nothing |
| `two-faults` *, with a refill, rot and damage | `fc789ce` | 8 | 17,873 | 3.7M | nothing, but for L5, which it allows |
| `garbled` * | `595906c` | 4 | 7,698 | 1.1M | nothing |
| `spares` *, with a straggler | `595906c` | 4 | 10,489 | 1.4M | nothing |
| `connectors` *, with power losses | `a5d1d86` | 5 | 8,493 | 1.4M | nothing |
| `s3` * | `a63787b` | 4 | 6,869 | 1.2M | nothing |
| `fleet` *, restarted in turn | `1bbb116` | 2 | 8,749 | 1.4M | nothing |
| `ray` * | `7d2de1e` | 2 | 6,993 | 0.9M | nothing: new workers answered after 15 and 13 s |
| **all** | | **51** | **95,372** | **14.2M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

The trials without that load all held: `families` and `upgrade` at `00d3f60` and at `7ec63ae`, where the formats had been raised, and `hubs` at `a63787b`.
So did the trial of `upkeep` that had broken P125, at `7ec63ae`, and `overload_keeps_the_pace` of `bounds`, at `7d2de1e`.
P67's bug was a race, which had shown in one return of three, so six sound returns are only some evidence of its fix.

### The containers' script

The three "machines" of `containers_put_all_copies_on_one_machine.py` share a kernel and have no names, so nothing could tell them apart, and it says
that a fix's option must be added to it. At `bae4434` it passed with `--machine`, and also with its commands unchanged and a boot id for each machine, as real
ones have: no snapshot had two copies on one machine. With neither, it still lost the graph, so it can still fail.

## The runs from `3266c08` on

A fifth person, who had not written the code, made these. Every node was its own process. A cluster and its clients had **four cores, which were 80 to 100% busy,**
and shared them with the cluster of `idle` and the judge of the run before. So the times are worse than a user's should be. From `467dd53` on, the formats are log-7, peer-10 and folder-6.
A scenario with a * was given only some of its faults. No run was repeated but as shown.

| scenario | commit | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|---|
| `hostile` | `3266c08` | 11 | 15,993 | 3.3M | Up to four more clusters shared the cores. Writes waited 2.9, 8.0 and 12.4 s, and one recovery took 103 s |
| `connectors` | `467dd53` | 13 | 14,871 | 3.1M | rows were fresh 11.5 s after a worker's kill, where P46 allows 10 |
| `small-grid`: 17 workers, 1 split vertex | `467dd53` | 1 | 2,057 | 0.7M | It was not healthy within 120 s of its first fault, and ended without a last backup. The workers did not keep up |
| `clocks` | `e3a7228` | 11 | 9,900 | 1.7M | nothing |
| `two-faults` | `e3a7228` | 9 | 14,531 | 4.6M | L5. Four times, writes resumed after 10.2 to 11.5 s, where the rule allows 10 |
| `nats` | `c23f5081` | 6 | 6,260 | 1.5M | writes waited 6.5 and 9.3 s for their leader's kill and pause, where the documents say 4 to 9 |
| `ray` * | `c23f5081` | 4 | 12,466 | 2.5M | **P74**. In the first loss, while two more clusters shared the cores, a write waited 4.3 s and 94 reads were marked |
| `hostile` * | `c23f5081` | 5 | 7,190 | 1.3M | nothing |
| **all** | | **60** | **83,268** | **18.8M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

The judge caught every error that `checks.independent.corrupt` and `checks.strict.corrupt` planted in the record of `connectors`, and the one for its new rule, in that of `clocks`.

The trials without that load are new: `ports`, `remainder`, `idle` and `checks.typed.others`, from `3266c08` to `c23f5081`. All held. Five of them, and `nats`, failed at first by
their own mistakes, and were mended. Most have a planted error or a control. `lost_relay_costs_little` prints its times, and does not judge them.

**P74's cause** is three waits in a row. The placer gave up after 12 to 17 s, as its page says. The new worker then took 6 to 16 s to start, and stood by as a spare for
4 to 8 s more, while it counted the dead worker's heartbeats again.

P126 is read from the result of the developers' soak, which this check did not run. That soak missed another of its limits: one minute ended before `status` was healthy, 10 s after a fault's end.

### The missed times, measured again

A developer ran the same faults by turns at `3266c08` and just before `98b18679`, twice each, with two workers and the load of `two-faults` (`LIGHT=1`).
Nothing else had those four cores, which were still 75 to 90% busy, and the machine's other cores were full. Only times were judged.

| seconds until | limit | `3266c08` | before `98b18679` |
|---|---|---|---|
| rows are fresh after `kill worker` (P46) | 10 | 2.8, 3.4, 3.8, 4.1, 4.6, 4.8 | 3.5, 3.7, 3.7, 4.1, 4.7, 4.8 |
| writes resume after `kill_everything_and_spoil` | 10 | 7.4, 8.3, 9.4, **10.1** | 7.9, 8.4, **10.3**, **10.5** |
| rows are fresh after it, from the fault's start | none | 17.4, 18.1, 19.0, 19.8 | 20.3, 20.9, 21.3, 21.9 |

- **P46 held,** so its miss came of crowding. The watchdog waits 1 s, the process starts in 1 to 2 s, kernels load in 1 to 2 s, and replay takes about 1.5 s.
- **Writes miss their limit now and then at both commits.** The slow cases needed a second election, which has [since been fixed](../bugs/restart_with_a_bad_disk_needs_two_elections.md). `bad_disk_in_outage` was not run again.
  With cached bytecode, four more took 8.4, 9.3, 10.0 and **11.8** s at `98b18679`.
- In the last row, the later commit is about 2.5 s slower. Its workers took longer between fetching their snapshots and joining, and we do not know why.

**P74, after [its fix](../bugs/ray_replacement_takes_over_20_s.md),** on cores that were 92 to 94% busy: the placer gave up after 11.5 to 13.7 s, and the new worker stood by for 1.3 to 2.1 s.
Starting it took 5 to 8 s. So it held its assignment after 20.6, 21.0, 21.5 and 23.1 s, which is **still over 20 s.** Like the runs above, these had no cached bytecode for Graphtide's modules.
With that, as after `pip install`, it took 18.2 and 19.9 s.

## The runs from `9fb99d84` on

A sixth person, who had not written the code, made these. Every node was its own process. A cluster and its clients had five cores, which were 63 to 98% busy,
and shared them with the judge of the run before. Each scenario ran once, and was given only some of its faults, or some of others'. No rule or limit was changed.

| scenario | commit | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|---|
| `disks` | `9fb99d84` | 8 | 10,336 | 2.1M | nothing |
| `fleet`, with a resize | `9fb99d84` | 5 | 10,814 | 1.7M | nothing |
| `s3`, with a resize | `9fb99d84` | 5 | 7,519 | 1.4M | nothing |
| `small-grid`: 17 workers, 2 split vertices | `9fb99d84` | 3 | 7,334 | 1.6M | On cores that were 95 to 98% busy, 194 reads were marked and 5 writes refused once `status` was healthy, and one pause gave trouble for over 30 s |
| `gray-log` | `defa66c9` | 7 | 13,796 | 2.3M | nothing |
| `gray-relays`, with workers' faults and `maroon` | `defa66c9` | 7 | 13,503 | 2.3M | nothing |
| `three-workers`: a rollout, a resize and a straggler | `defa66c9` | 6 | 20,476 | 3.8M | nothing. The rollout took 160 s, of which 133 went to compiling the new model's kernels |
| `stragglers`, with faults of `recoveries` | `71c892e8` | 5 | 11,662 | 1.8M | Rows were fresh 10.8 s after a kill, where P46 allows 10. Another cluster shared the cores. Two more rules failed: see below |
| `two-faults` | `155b804e` | 4 | 6,141 | 1.1M | nothing: writes resumed within 8.0 s |
| **all** | | **50** | **101,581** | **18.1M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

`outage_in_turn` is meant for a cluster without a spare, and was given one by mistake. So partitions moved, and `evicts_only_victims` and `spares_other_partitions` failed.
We read that record by hand: each of the three takeovers was from the worker that was then away, and each of five faults lost only the vertices of its victim's partition.

The trials without that load all held: `sheet`, `upkeep`, `altered`, `families` and three of `bounds` at `71c892e8`, and `upgrade` from `3266c08` and from `4293658` at `9fb99d84`.
So did these, whose scripts are not in the repository:

- Each of those two releases was killed under load, and this one opened its folder. The graph, the tokens, a `seen` token and the positions of 60 repeats were kept.
- A log node came back under another's name, in three ways, and no acknowledged batch was lost.
- One, two and four pauses of the whole cluster replaced nobody. A lone worker with 1% of a CPU was replaced, but only after 23 and 34 s, beside two more clusters.
- While 500 reads of 10,000 ids waited at a gateway, reads of up to 1,000 passed them. One of 2,000 got 503, which is [a recorded cost](../bugs/waiting_reads_fill_the_gateway.md).
- `ingest` read a file and a pipe with 1,200 descriptors open. Two small workers were filled (P120).

### The restart of everything is no slower

[The last measurement](#the-missed-times-measured-again) left it in doubt. `kill_everything_and_spoil` ran three times in a cluster, in four clusters by turns, on the same five cores.

| seconds until | `3266c08` | `9fb99d84` |
|---|---|---|
| rows are fresh, from the start of `up` | 10.6, 10.8, 10.8, 11.2, 11.2, 12.1 | 8.9, 9.6, 11.4, 12.5, 12.6, 12.9 |
| rows are fresh, from the fault's start | 18.2, 18.6, 18.8, 18.9, 19.5, 19.7 | 17.4, 17.9, 20.5, 20.7, 20.9, 21.2 |
| writes resume | 7.7 to 8.3 | 7.3 to 8.7 |

The means of the first row are 11.1 and 11.3 s. The later commit's two clusters differ by 2.7 s, so six faults could hide a difference of about a second.
Workers took 2 to 3 s between fetching their snapshots and joining at both commits, and loading the kernels took the same CPU time.

## The runs at `bcf28313`

A seventh person, who had not written the code, made these after the last fixes. Every node was its own process. A cluster and its clients had five or six cores,
and shared them with the judge of the run before. Each scenario ran once, with `LIGHT=1` and only a few faults, its own or others'. No rule, limit or seed was changed.

| scenario | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|
| `two-faults` | 5 | 10,250 | 2.0M | nothing, but for L5, which it allows. Writes resumed within 7.8 s |
| `disks` | 6 | 8,785 | 1.7M | nothing |
| `gray-log` | 5 | 10,319 | 1.7M | nothing |
| `connectors` | 7 | 8,262 | 1.6M | nothing |
| `recoveries`, with Feast | 5 | 11,050 | 1.1M | nothing |
| `s3`, with a resize | 5 | 6,947 | 1.4M | nothing |
| `hostile` | 5 | 8,517 | 1.5M | nothing |
| `fleet`, restarted in turn | 2 | 7,682 | 1.4M | nothing |
| `garbled` | 3 | 4,622 | 0.7M | nothing |
| `trial`: a bare `up` | 4 | 4,784 | 0.8M | nothing |
| `stragglers` | 3 | 6,091 | 0.9M | nothing |
| `gray-relays`, with `maroon` | 3 | 5,308 | 0.9M | nothing |
| `typed`, with all its faults | 8 | 9,498 | 0.2M | nothing. It judges no times |
| `crowd-relays` | 3 | 4,687 | 0.9M | **P40**: `spares_small_readers` failed 48 times |
| **all** | **64** | **106,802** | **16.9M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

**P40 is broken.** While a crowd overloaded two relays, a client that never waited for more than 284 ids had 48 reads refused as overloaded, in two bursts of under half a second.
The first came before any node had failed. A client refuses only if it counts over 1,024 ids at a server, and by the code that count keeps the ids of reads that have timed out,
or been asked again, until the relay answers them. That is the likely cause, which we did not prove. That code is the same at `3266c08`. It was [fixed afterwards](../bugs/small_reader_is_refused_in_a_crowd.md).

The trials without that load all held: `sheet`, `ports`, `altered`, `families`, `hubs`, the two of `remainder` on connectors, `overload_keeps_the_pace` of `bounds`, and `upgrade` from `3266c08` and from `4293658`.
So did two of the last check's, whose scripts are not in the repository: each of those releases was killed under load and then opened by this one, and a log node came back under another's name in three ways.

**Not run:** Ray, your own NATS servers, moved clocks, a rollout, split vertices, Debezium's snapshots and backfills, `upkeep`, `giant`, `idle`, `others`, the rest of `bounds` and `remainder`,
the soak, the planted errors that test the judge, and the known bugs' scripts. The README's known issues still break their promises. Twelve rows were not checked again.
A later change to `export`, `66e2e811`, was in none of these runs.

## The runs from `821b3bc3` on

An eighth person, who had not written the code, made these. Every node was its own process. A cluster and its clients had five cores, and shared them with the judges of
earlier runs. All had `LIGHT=1`, and those with a * had only a few faults, their own or others'. No rule, limit or seed was changed, and no run is left out.

| scenario | commit | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|---|
| `crowd-relays` | `821b3bc3` | 11 | 19,473 | 4.4M | nothing |
| `clocks` | `821b3bc3` | 11 | 9,423 | 1.7M | nothing |
| `ray` | `821b3bc3` | 4 | 17,072 | 3.4M | **P74**. It never became healthy, and ended without a last backup |
| `nats` | `821b3bc3` | 6 | 7,104 | 1.4M | writes waited 8.2 and 6.8 s for their leader's kill and pause, where the documents say 4 to 9 |
| `connectors` * | `821b3bc3` | 6 | 8,201 | 1.6M | **P46**: rows were fresh 16.7 s after a worker's kill |
| `fleet` *, with a resize | `821b3bc3` | 3 | 7,725 | 1.3M | nothing |
| `three-workers` *: a rollout and two resizes | `821b3bc3` | 5 | 8,697 | 1.6M | nothing |
| `small-grid` *: 17 workers, 2 split vertices | `821b3bc3` | 3 | 4,965 | 1.8M | On cores that were 94 to 98% busy, one recovery took 87 s, two faults gave trouble for over 30 s, and 102 reads were marked once `status` was healthy |
| `two-faults` * | `821b3bc3` | 3 | 3,458 | 1.8M | L5. Once, writes resumed after 11.4 s, where the rule allows 10, and two later reads were marked |
| `disks` * | `821b3bc3` | 4 | 5,460 | 1.1M | nothing |
| `crowd-relays` *, since that code had changed again | `ba162978` | 5 | 6,827 | 1.6M | nothing |
| `gray-relays` *, with `maroon` | `3565a9d4` | 3 | 5,704 | 1.5M | **P55**: a write waited 22.4 s |
| `tls` *, with a resize | `cc4d4a40` | 4 | 5,231 | 1.0M | nothing |
| `gray-log` *, to repeat P55's fault | `ad64dc04` | 3 | 6,191 | 1.2M | nothing: writes waited at most 1.5 s |
| **all** | | **71** | **115,531** | **25.4M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

- **P74.** Once the placer and the head had both been restarted, [no new worker started](../bugs/ray_places_nothing_after_its_head_returns.md), and `down` crashed. A script repeated that, and passed without
  the head's restart. With the fix of `2da0f5e1`, the worker was replaced after 24 s, on three cores, and `down` worked. The scenario was not run again.
- **P46.** A restarted worker [loaded its kernels at a low priority](../bugs/restarted_worker_loads_kernels_niced.md). Beside one busy program on each core it was fresh after 12.4 and 17.8 s,
  and with the fix of `2da0f5e1` after 4.3 and 5.7 s.
- **P55 was broken once, and [we do not know why](../bugs/elections_fail_after_large_packets_return.md).** The order stream's leader lost its large packets for 15 s, and writes went on. Soon after that had ended, its routes went stale once more.
  The stream then had no leader for 20 s, though all three servers ran, and six elections were called. Three more such faults did not repeat it.

The judge caught every error that both `corrupt`s planted in the record of `connectors`. These trials held at `821b3bc3`: `giant`, `bounds` but for `overload_keeps_the_pace`, which was not run, seven of `remainder`,
and eight of the nine of `upkeep`. The ninth, `verify_finds_rot`, failed in its second half, since `verify` found nothing. It is older than the graph's checksums. When we repeated its steps, those had restarted the
spoiled owner before `verify` ended, and its rows were right. The trial now has a cluster of its own, whose workers save no snapshot meanwhile. It held three times,
and failed when `verify` was made to ignore what the workers found. A script that is not in the repository sent 3,429 batches, 54 of them of 150,000 updates or more, to workers of 600 MiB, through
five resizes and rollouts, with kills. All 55,172 rows that it read, and the backup's edges, were right.

**Not run:** S3, stragglers, Feast, models other than GraphSAGE, upgrades, `hostile`, `garbled`, `sheet`, `ports`, `altered`, `hubs`, `idle`, the other four of `remainder`, the soak (P126), and the known bugs' scripts.
Only `gray-log` had the fixes of `2da0f5e1`. The README's known issues still break their promises.

## The runs at `8c92d55d`

A ninth person, who had not written the code, made these after the last fixes. Every node was its own process. A cluster and its clients had five cores, and shared them with the judge of
the run before, and with the trials below. Each scenario ran once, and all but `typed` had `LIGHT=1` and only a few faults, their own or others'. No rule, limit or seed was changed, and no run is left out.

| scenario | faults | batches | rows checked | what the judge found |
|---|---|---|---|---|
| `connectors` | 5 | 4,389 | 0.9M | **P46**: rows were fresh 26.8 s after a worker's kill |
| `recoveries`, with Feast | 5 | 8,010 | 0.9M | nothing |
| `stragglers` | 2 | 6,178 | 1.0M | nothing |
| `fleet`, with a resize | 3 | 5,757 | 1.2M | nothing |
| `s3`, with a resize | 5 | 7,377 | 1.4M | nothing |
| `hostile` | 3 | 4,774 | 0.9M | nothing |
| `two-faults` | 2 | 3,361 | 1.1M | nothing, but for L5, which it allows. Writes resumed within 8.1 s |
| `three-workers`: a rollout and two resizes | 5 | 5,953 | 1.0M | nothing |
| `gray-relays` | 3 | 4,613 | 0.8M | nothing |
| `ray` | 3 | 7,262 | 1.4M | nothing: a lost worker was replaced after 18.6 s |
| `typed`, with all its faults | 8 | 10,392 | 0.2M | nothing. It judges no times |
| `crowd-relays` | 2 | 3,424 | 0.7M | nothing |
| `disks` | 2 | 3,013 | 0.5M | nothing |
| `trial`: a bare `up` | 2 | 3,441 | 0.6M | nothing |
| **all** | **50** | **77,944** | **12.8M** | **no wrong row, lost or doubled batch, position that fell, or old row that was not marked** |

**P46 is still broken on full cores,** in spite of [the fix](../bugs/restarted_worker_loads_kernels_niced.md). In that fault the cores were 100% busy, and `upgrade` shared them.
The worker took 10 s to start, 7 s more to join, and 8 s to replay and rebuild. That last part runs at a low priority, and mostly waited for a core. We did not repeat it.

The trials without that load all held: `sheet`, `ports`, the two of `remainder` on connectors, and `upgrade` from `3266c08` and from `4293658`. The judge caught every error that both `corrupt`s planted in the record of `connectors`.

A later change to PostgreSQL's connector, `d2172532`, was in none of those runs. So `connectors` ran once more at `9e081dc2`, on ten cores, with a crash of the sources and a kill of the sequencer.
The judge found nothing in its 4,094 batches and 0.6M rows, and `remainder`'s trial of PostgreSQL held.

**Not run:** your own NATS servers, moved clocks, split vertices, full disks, Debezium's snapshots and backfills, `garbled`, `altered`, `families`, `others`, `hubs`, `upkeep`, `giant`, `idle`, `bounds`,
the rest of `remainder`, and the known bugs' scripts. P126 is read from the developers' [soak at `821b3bc3`](soaks.md#the-threaded-worker), which missed P63's 30 s after four of its 60 faults.
The README's known issues still break their promises.
