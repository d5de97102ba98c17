# Fixing 0.4.0: costs, checks and leads

[The index of bugs](bugs/README.md) has each fix. This is what belongs to no single one. All testers and readers were models.

## What the fixes cost

`graphtide-lab bench steady --rate 700k --seconds 30` is the standard rig. We ran it by turns, on an idle AMD EPYC of 32 cores. All six runs held, with no wrong row.

| | `cd57590f` | `a765d2c7` |
|---|---|---|
| the worker's cores | 5.09, 4.93, 4.98 | 5.09, 4.98, 5.21 |
| send to visible, p99, ms | 760, 702, 709 | 723, 709, 737 |
| acknowledgement, p99, ms | 118, 108, 111 | 110, 109, 111 |
| read, p99, ms | 9.4, 9.2, 9.3 | 9.4, 9.2, 9.7 |
| peak MiB for a share | 228, 230, 223 | 227, 222, 228 |

The ranges overlap, and the worker's median is 2% higher. That commit has the engine's fixes. It lacks the later ones to reads, saves, held writes and tables, which have not been timed.

**What readers see**

- 8 more bytes for each hub and cached vertex of the last layer.
- With attention on several workers, cached vertices' input rows are computed before the exchange and not during it, and the scans that were wrongly left out are done.
- Neither was timed against 0.4.0.

**Storage and admission**

- With attributes and time of 16 bytes or more, each addition searches one block. With eight attributes, applying an update to a partition took 770 to 850 ns, against 410 to 570 (two runs each, busy machine). Without attributes no difference showed, during a save or not.
- A window waits, for 2 s at most each time, while over 32 MiB for each core of a save's changes are queued. P167's "slow storage never slows the windows" needs that exception.
- A whole copy that must give up its view first waits 0.5 to 3 s, and then for each copy before it. Its rows are marked meanwhile.
- Above 91 to 93% of its limit, a worker has smaller caches. Not measured at full size.

**Models**

- The rollout that makes a graph undirected copies it through the command, and resizes first if `--workers` changes too.
- A model that uses some columns of an integer `x` stores all of them, and all must be within the feature limit.
- Export traces 2^n times for n questions like `is_contiguous()`, and refuses more than 8. A fork waits for the window that `serve` is running.

**Rollouts of tables**

- Log format 11 gains fields in claims, outcomes, cuts, checkpoints and the topology. With tables, a writer decodes each batch that sets features once more (not timed).

**Files**

- Unused long Parquet text is read, and with `keep` and no `time` all text is. `--ignore` avoids both.
- `ingest` opens each file twice more, scans text for quotes once more, and sums its ids. `up --graph` hashes whole files.
- Log format 11: a file's bookmark has `unended_bytes` and `mends_bytes` (then its format is 3, which 0.4.0 fails to decode), and the registry has `loaded.LOAD.PART`, which any token may read.

**Connectors**

- Debezium's state keeps deleted keys, without a bound. Each batch writes its keys to Kafka and reads the bookmark once more. Speed was not measured.
- One request a second for each Debezium topic. A compacted partition is read again at its first gap after a start.
- One write to the log for each record that is refused as too far ahead. Bookmarks may have 276 bytes (was 256).
- A PostgreSQL comparison may read the tables twice, and is repeated if the connector restarts before it has passed that moment.

**Clients' reads**

- `edges` and `features` fail while every copy is stale.
- With one copy stale and the other hung, a marked reply to `assuming` takes up to 2 s.
- A gateway beside a worker, with a log node elsewhere, asks for the time with each read: one round trip alongside the read, plus up to 3 ms when busy. It marks reads that get no answer in time.
- With relays or over 32 workers, `connect` waits out the workers' lag, up to 2 s.
- When most copies are stale, more reads are marked than before, and fewer are refused.

**Snapshots and disks**

- Scrubbing S3: up to 1 MiB/s for each worker, or its snapshot once a day. Damage is found within a pass: 17 minutes for each GiB, a day at most. P161 needs that bound.
- The log can use four fifths of its room, or all but 4 GiB.
- Hurried saves take more from the windows, up to the usual 0.2 s after each. Not measured.
- A backup with over 64 MiB of records after a snapshot (or an eighth of the snapshot) rewrites it once for each further round, and needs scratch room for two more. Neither time nor resident memory was measured.
- One more write to the registry for each snapshot in S3. No format changed.

**The log and its callers**

- If a log node hangs, and is then cut off or destroyed, a client may take 32 s to call its successor. It uses the other two meanwhile.
- Two loaders that are cut off only from each other end a load after 270 s, and not 90. With over 12 loaders and workers, a builder holds its partition's rows of vertices until it has all.
- A stranger with a wrong proof at an exchange port is dropped 1.2 s later.

**Overload and the suite**

- While writes are paced, one with under 1 s of its 5 s left is refused rather than waiting for its client's share.
- Workers that crowd each other may keep each other at normal priority.
- CI needs root, and a niceness of at most 9.

The manual now says less than P32, P53, P73, P76, P111, P146, P167, P189 and P253. [Their rows](promises-of-0.9.0.md) stand, and count as broken.

## Changed fault tests

| test | judged by | verdict |
|---|---|---|
| `test_planted.py` | the tester of the engine's fixes | Two rewritten plants are as strict. A third had become weaker with no edit, and is restored. |
| `test_simulated.py`, the simulator | the same, by reading | As strict. `test_cache.py` and `tests/graph/` were not judged. |
| `test_debezium_histories.py` | the tester of the connectors' fixes | **Looser:** 17 of 300 seeds end in a stop that is newly excused. Each excuse has a strict expected failure. |
| `test_debezium.py`, `test_kafka.py`, `test_random_migrations.py` | the same, by reading | As strict, but for that expected failure. |
| `e2e/test_many_writes.py` | the tester of the fixes to reads | Its expected failure excused every assertion. Now it excuses only the throughput. |
| the lab's glut, `fails_over_in_2_s`, `gateway_is_monotonic` | the same, by reading | Stricter. The scenario `paced` now fails, by [an open bug](bugs/an_overload_first_stops_all_writes.md). |
| `test_unproven.py`, `test_types.py`, `test_upgrading.py`, `test_takeovers.py` | the same, by reading | As strict. |
| `test_failures.py`, `test_hostile_guests.py` | the same, by reading | Two expected failures now end after 60 s, and so could fail for that reason. |
| `cluster/test_upgrading.py` | nobody but its author | It waits for all copies in its set-up, and has one more assertion. |

Two sets of reproductions had to be ported. Debezium's mappings need a section `[debezium]`; the tester of those fixes found the ports as strict, and five that it ran reproduce on 0.4.0.
The one for nearly full copies now waits for the second copy's turn too, and nobody else has checked it.

## The records

| | runs | batches | rows | wrong or lost |
|---|---|---|---|---|
| before the fixes, at `59f68a91`: types, times, Arrow, S3, and 17 to 34 workers with split vertices | 12 | 44,196 | 3,666,755 | 0 |
| after most, at `33dd0d72`: whole copies with a relay, forks, S3, and 15 backups | 5 | 16,852 | 1,383,329 | 0 |

Neither judged most limits on time, since the cores were crowded. The first found none of the engine's known wrong answers, so such a record is weak evidence by itself.

## The suite

| commit | machine | result |
|---|---|---|
| `a765d2c7` | crowded | 5 failed, and a fixture broke 23. One failure was real: `init` refused a test fleet's token. The other four passed by themselves. |
| `41f17f7b` | nearly quiet | 2 of 5,658 failed, in 16 minutes: [a race](bugs/status_misses_an_older_format_on_a_slow_log.md), and a connector's metric on the gateway's page of the manual. |

So it has not yet passed three times in a row. Its first stage took 12 minutes for the refused 0.5.0.

## What we got wrong

- Testers found 16 faults in the fixes, most of them new since 0.4.0. Three lost data in silence: rows taken for titles, an expired tombstone, and a corrected clock. The mends of those have had no tester of their own.
- The suite ran beside eight other jobs, at load averages of 200 to 450. Its timeouts then said nothing, and it starved those jobs.
- Several new tests were not seen to fail without their fixes, though their scripts were: those of the kernels' cache, the turns to rebuild, shrinking caches, the save's queue, the undirected rollout, the feature limit, `test_ingest_once.py`, the scrub of S3, backups in rounds, and writers' tables.

## Leads

**What readers see**

- The simulator interrupts a window only between kernels. Races inside one kernel are covered only by the threaded tests and by runs on real clusters.
- `graphtide compile` leaves out three kernels that only `replay` uses (`overlays/removals.py`).

**Storage and admission**

- A snapshot has each edge as its higher-numbered end lists it. If copies are merged at only the other end, a restore stages them unmerged, and takes more than the running graph did. By reading only.
- Distinct plain edges still take a cell of the widest attributes, as in 0.1.0.
- During a resize, `Partition._cut` and `unseen_among` gather all matching arcs at once, and so does `unsplit.edges_of`. No update drives those, and they were not sliced.
- A copy that waits for its turn keeps an older view. A client that has seen a newer position from a copy that rebuilds first (one over 2.5 s ahead) waits until that one is back.

**Models**

- A category in `x` that chooses an `Embedding`'s row is still a table's row for each vertex: the writer must write that row too, and `rollout --graph` gives the row of the training graph's category. It is documented, and a tester may call it a bug.
- With an `adj_t` example, a repeated edge counts as in an `edge_index`, and not as in the coalesced matrix. A sum of weights refuses negative ones unless the example has one. Both are only documented.
- `x.device.type == "mps"` is traced only as on a CPU and on CUDA.

**Rollouts of tables**

- Kafka's Arrow records are not compared by their metadata, only by `--tables`.

**Files**

- A backup does not carry the `loaded.*` keys, so after a restore the first graph's files are not recognised.
- A piped list of JSON lines over 16 MB, with all edges both ways, is stopped only after some have been doubled.
- `dump` leaves out a vertex with no edges whose features are all zeros. The engine holds that to be a vertex without features; docs/data.md now says so.

**Connectors**

- No real broker: Debian and conda-forge have only clients, and Maven is not among this machine's registries. Kafka's transactions under faults, ACLs on `graphtide-state.*`, and the 500 missing edges remain unchecked.
- Kafka before 3.1 (KIP-534) may purge a tombstone sooner than `delete.retention.ms` after it displaced its row. That now matters only during one watched catching-up.
- Unknown keys still pass with `no_data`, in a state of 0.4.0 whose topic is trimmed, and up to the partition's end after a compacted gap. An incremental snapshot after a change of unit, without schemas, looks like new rows.
- From PostgreSQL, a row that was set aside as too far ahead is not added by an update of another column, and its delete can take another row's equal edge.
- A zombie paused just before it writes the state's copy can spoil it. That gives a stop after a lost disk, and no wrong edge.
- The batch of 665 rows with room for 520 was not tried. By reading, one Arrow record or a small transaction waits for room by design.
- Losing the broker during `consumer.committed` did not reproduce: its new test passes on the old code too.
- Earlier releases ignore, and do not refuse, a bookmark's pending time limit and a slot's pending comparison. They then have their own old bugs for those records.

**Clients' reads**

- Limits, in the docs: after the loss of the copy that was ahead, reads still wait for up to two windows of the other, so a shorter timeout fails. A small question waits for four times the cost of another caller's dear one.
- The budget for repeats and the crowd's rule were tested only with made-up workers. The figures in their journal files, and in those of the failover and the forked child, are from the refused 0.5.0.
- A fresh copy that needs over 2 s longer than a stale one for a read with `assuming` loses to it. That was seen on overloaded cores.
- Not tried: one caller's large questions can take all 64 MiB that a worker holds open; an idle client's link to a rebooted machine looks healthy until its next read.

**Snapshots and disks**

- A backup must still read the log as fast as it is written, and has not run at 200 shares.
- The headroom, like growth, is known only to the sequencer: a refusal names the disks, but a log node's own "room on the disk" line does not count it.
- With four or more copies, a save that takes over 45 minutes (three turns of 900 s) can still be closed by later ones. By reading only.
- With two replicas, `status` counts a rotten snapshot in S3 until both workers have found it. The first to find it replaces it.

**Overload and the suite**

- At a load average of 450, the `loaded` fixture of `tests/snapshots/test_snapshots.py` ran out of its 60 s, and a lab failover took 6.9 s (0.7 to 1.1 s ten minutes later).
- `test_a_crash_loop_is_named_and_stops_growth_but_not_removals` failed once with four clusters on four cores: `status` exited with 0, and named no crash loop, just after it had. It passed twice alone. Not confirmed: a new sequencer forgets the count of restarts, and `status` exits with 0 if the sequencer misses its one question.
- A named call that gets no answer for over 10 s can still be refused because of another's withdrawal. That is safe.
- `HangTest` excuses a hang while any other thread of the worker uses 2% of a core.
- The suite was not run on 2 cores.

**From the testers**

- With `id=#`, a header of other numbers, such as `2019,2020`, is still a row, so ids shift. Under a comment of equal width, pandas' `0,1` is an edge. `# target,source` is read as src, dst.
- Small totals with a label such as `Summe` are an edge. With `keep`, unused dates such as `31 mai 2026`, Apache's, or folders `y=/m=/d=` are ignored. So is `created_at` beside a `time` that is all empty.
- Files that 0.4.0 read are now refused: one that begins with the only row of an earlier file, a folder `time=2026-01/` beside the file's own time, a last row named `Total`, and blank lines with `id=#`.
- During an undirected rollout, reversed removals that the old replica ignored take effect at the handover.
- 111 writes were refused with "worker-0 is at 31% of its limit", while that worker was being paused.
- A Debezium entry's `ignore` is not in the mapping's digest. A command that is paused within `_vacate` could retire the serving stores.
- Three tests of `test_kafka.py` failed once on crowded cores, and their output was not kept.
- Not tried: kills aimed at a trim; uncommitted records after a failover; growth of the stores' and allocators' memory; real clusters of 0.2.0 and 0.3.0; the S3 scrub, overflow copies and disk images from outside.
- `plan` still recommends a fleet that our runs show to fall behind. The `--help` of `writers forget` and of `dump` contradicts the manual.
