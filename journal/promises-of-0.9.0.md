# What Graphtide promises

The 268 promises of the customer's brief, the contract, the README, the changelog, `docs/` and `--help`, with their latest results. A model that had not written the code listed them at 0.4.0 (`cd57590f`).
A source is a file and a heading. The file is in `docs/` unless it is one of the first four. L and C numbers are rows of [the weakened promises](#where-the-documents-promise-less-than-the-brief-or-the-contract) and [the contradictions](#where-the-documents-of-040-contradicted-each-other).

**Check against this list after every batch of fixes,** with [the black-box checker](../lab/README.md#the-black-box-checker). Do not renumber, weaken or delete a row. If a document comes to say less than its row,
the promise is broken, unless the changelog withdraws it: then mark the row. Replace a row's result when you check it again, and move the old one to the last column or to [the journal](../journal/runs/promise-checks.md).

| a result | means |
|---|---|
| Broken | A tester's script or a known bug names that promise. This outranks any run in which it held. A fix's own test in the suite is no check from outside. |
| First record, second record | What [the testers' records](#the-testers-records-of-040) of 0.4.0 showed, at their small size. |
| Held, partly | It names [the runs before the release of 0.4.0](#before-the-release-of-040) that checked the promise, and says which part. "All runs" means those. |
| Not checked on 0.4.0 | The last result follows, on [0.3.0](../journal/runs/promises-of-0.3.0.md), on [0.2.0](../journal/runs/promises-of-0.2.0.md#the-runs) or on 0.1.0, with that check's names for its runs. |
| Not checked | No black-box run gave a result for it, whatever the suite tests. |

A known issue in [the README](../README.md) breaks its promise whatever the runs found. The newest result comes first. The fourth record is of 0.7.0, the third of 0.6.0, and those that name no release are of 0.4.0 or earlier.

## The runs

### The testers' records of 0.4.0

Two models that had not written the code recorded what clients sent and got back while nodes failed. Their cores were crowded, so few limits on time were judged. Each checker caught a planted lost batch.

| record | commit | clusters | batches | rows checked | wrong rows |
|---|---|---|---|---|---|
| first, 7 runs | `cd57590f` | whole copies and shards; relays, TLS, resizes and rollouts; no `keep` | 62,925 | 4,237,684 | **6,** by [one bug](../journal/bugs/read_gives_another_vertexs_embedding.md) |
| second, 12 runs | `59f68a91`, with 0.4.0's code | 1 to 34 workers; types, times, attention, split vertices, S3, Arrow and resizes | 44,196 | 3,666,755 | 0 |
| third, 5 runs, by a further tester | `161f4f5b`, which is 0.6.0 | TLS; 1 to 17 workers; types, times, attention, damaged disks and failovers | 31,468 | 1,421,978 | 0 |
| [fourth](../journal/runs/promises-of-0.7.0.md), 4 runs, by another | `a28b2471`, which is 0.7.0 | TLS; up to 17 workers; relays, types, times, attention, Arrow and a mock S3 | 61,476 | 2,747,166 | 0 |
| [fifth](../journal/runs/promises-of-0.8.0.md), 7 runs, by another | `ec24e35a`, which is 0.8.0 | fleets, up to 17 workers, resizes and rollouts; types, times, attention, Arrow and a mock S3 | 74,771 | 4,443,521 | 0 |
| [last](../journal/runs/promises-of-0.9.0.md), 6 runs, by another | `f30b7ca1`, just before 0.9.0 | the same | 46,319 | 2,827,959 | 0 |

### Before the release of 0.4.0

A model that had not written the code made these with `graphtide-lab chaos scenario`. Every node was its own process. Up to `power` they shared their cores with the test suite, so limits on time are judged by the later ones.

| run | commit | workers | faults | batches | rows checked |
|---|---|---|---|---|---|
| `links` | `478bbb64` | three whole copies | 13 | 14,295 | 4.2M |
| `relays` | `478bbb64` | two whole copies, two relays | 14 | 14,526 | 3.3M |
| two trials of the new checker | `4a16557b` | two whole copies; three shards | 3 | 3,069 | 1.9M |
| `expiry` | `4a16557b` | two whole copies, resized to two shards each | 14 | 11,084 | 4.3M |
| `latest`, with a manual clock | `4a16557b` | three shards, resized to one whole copy | 12 | 13,701 | 2.8M |
| `wrong-clocks` | `4a16557b` | two whole copies | 13 | 17,481 | 4.6M |
| `timed-grid` | `5b620adc` | 17 shards | 7 | 4,110 | 1.0M |
| `power` | `5b620adc` | two shards | 7 | 8,753 | 1.6M |
| `copies` | `5b620adc` and `a858f93b` | four whole copies | 5 | 16,074 | 2.1M |
| `log-links` | `5b620adc` and `a858f93b` | two whole copies, a relay | 7 | 12,749 | 2.0M |
| `copies` again | `ad1ef47f` | with a gateway of three processes | 14 | 28,040 | 4.1M |
| `relays` again | `ad1ef47f` |  | 14 | 23,328 | 3.3M |
| `links` again | `ad1ef47f` |  | 13 | 25,104 | 3.2M |
| `expiry` again | `ad1ef47f` |  | 14 | 16,921 | 3.0M |
| `timed-grid` again | `ad1ef47f` |  | 7 | 6,510 | 1.0M |
| `wrong-clocks` again | `ad1ef47f` |  | 13 | 23,213 | 4.0M |
| `latest` again | `ad1ef47f` |  | 12 | 16,129 | 2.3M |
| `gateway` | `5b0cc97c` | as `copies` | 3 | 2,990 | 0.5M |
| `typed` | `5b0cc97c` | two shards | 1 | 2,150 | 0.1M |
| `timed-grid`, on twice the cores | `b6cddcd6` | | 7 | 9,376 | 1.0M |
| **all** | | | **193** | **269,603** | **50.5M** |

**In these runs no row was wrong, no batch was lost or doubled, no position fell, and no old row was unmarked.**
*The runs with times* are all but `links`, `relays`, `copies`, `gateway` and `typed`. In each, under 1% of the positions that were read could not be judged, since no client had seen their clock.
[The journal](../journal/runs/promises-of-0.4.0.md) has the faults, every rule that failed, the two bugs that were fixed, and the errors that were planted.

**Not run:** times with types or attributes, TLS, S3, damaged or full disks, gluts and crowds, connectors, fleets, Ray, Feast, upgrades, `replay`, the trials, and the soak.
Nor was any graph large, any replica of over 32 workers, or any load near a rated one. Reads' latency was not judged.

## The brief

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P1 | An acknowledged update survives any single machine crash, pause or network cut. | brief: Promises | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [restore takes a live token](../journal/bugs/known_k02_restore_takes_a_live_token.md); [disk image takes the originals writes](../journal/bugs/known_k04_disk_image_takes_the_originals_writes.md). Broken on 0.4.0; fixed since, and not checked again from outside: [copy with linked nodes changes the original](../journal/bugs/copy_with_linked_nodes_changes_the_original.md); [featureless removals make an unreadable snapshot](../journal/bugs/featureless_removals_make_an_unreadable_snapshot.md); [lost state forces a rebuild](../journal/bugs/known_k30_lost_state_forces_a_rebuild.md). | Second record: held. First record: held. Held (all runs). |
| P2 | Every acknowledged update is applied exactly once, and once the stream is quiet every embedding is within 1e-5 of a recomputation on the acknowledged graph. | brief: Promises | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: **Broken on a build after 0.4.0, with no whole fix recorded:** [half a line is undone by removing an older edge](../journal/bugs/half_a_line_is_undone_by_removing_an_older_edge.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [ingest doubles a loaded graph](../journal/bugs/known_k12_ingest_doubles_a_loaded_graph.md). Broken on 0.4.0; fixed since, and not checked again from outside: [attention on several workers gives wrong rows](../journal/bugs/attention_on_several_workers_gives_wrong_rows.md); [feature pattern follows each files order](../journal/bugs/feature_pattern_follows_each_files_order.md); [repeated edges crash the worker](../journal/bugs/repeated_edges_crash_the_worker.md); [rolled out undirected model keeps removed edges](../journal/bugs/rolled_out_undirected_model_keeps_removed_edges.md); [rollout undoes writes of integer features](../journal/bugs/rollout_undoes_writes_of_integer_features.md); [serve forked during a write gives wrong rows](../journal/bugs/serve_forked_during_a_write_gives_wrong_rows.md). | Second record: held. First record: held. Held (all runs). |
| P3 | Each read returns an embedding tagged with the position that it reflects, and a client never sees that position go backwards for the same vertex. | brief: Promises | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [read gives another vertexs embedding](../journal/bugs/read_gives_another_vertexs_embedding.md). | Second record: held. Held (all runs). |
| P4 | While healthy, reads reflect all updates acknowledged more than 2 s earlier; under overload the system slows or refuses writes, or marks reads, and never silently drops or skips an update. | brief: Promises | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [arrow write is acknowledged and dropped](../journal/bugs/arrow_write_is_acknowledged_and_dropped.md); [edges and features are old with no mark](../journal/bugs/edges_and_features_are_old_with_no_mark.md). | Second record: held. First record: held, with no clock frozen. Held (all runs), at a light load, and on overloaded cores. |
| P5 | A change on a vertex with 25M followers, or on a handful of them, does not push anyone else past 2 s (L1, L15). | brief: Failures; architecture.md: A read | **Not met** at the brief's size (L1). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [full copies all stop answering](../journal/bugs/known_k22_full_copies_all_stop_answering.md). Broken on 0.4.0; fixed since, and not checked again from outside: [giant window makes reads fail](../journal/bugs/giant_window_makes_reads_fail.md). | At `bcf28313`: partly (`hubs`): held for five sellers with 2M followers each. |
| P6 | A flash sale that sends 40% of updates to one partition's hot vertices does not leave that partition overloaded while the others idle (L2). | brief: Failures | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. At `bcf28313`: partly (`hubs`): held at 40,000 a second on 4 workers, the busiest at 1.09 of the mean. |  |
| P7 | A worker that dies in the middle of a cascade leaves no sum wrong: no delta is replayed or lost. | brief: Failures; guarantees.md: What is promised | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | Held (`latest`, `timed-grid`, `copies`), in storms. |
| P185 | 300M vertices and 6B edges take 1.5M changes and 40M reads a second on 250 machines, each change showing within 2 s (L2). | brief: top | **Not met** (L2). Not checked. |  |
| P186 | A synthetic power-law stream on 1,000 small nodes keeps P1 to P4 (L21). | brief: top | **Not met** (L21). Not checked. |  |
| P187 | The system is Python, and its layers are partitioned, incremental operators that pass on deltas in windows. | brief: top; architecture.md: The code | Not checked. |  |

## Core writes and reads

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P8 | Each batch is applied atomically and gets a unique position; a batch sent after another was acknowledged gets a higher one; the loaded graph is position 0. | contract: Positions and promises | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | Held (all runs). |
| P9 | Updates apply strictly in order: op 0 adds one copy, op 1 removes one copy of exactly that `(src, dst, kind)` or nothing, op 2 sets features, op 3 removes a vertex's edges and zeroes its features; a self loop counts twice. | contract: The graph | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [clearing unknown edges exhausts memory](../journal/bugs/clearing_unknown_edges_exhausts_memory.md); [repeated edges crash the worker](../journal/bugs/repeated_edges_crash_the_worker.md). | Second record: held. First record: held. Held (all runs). |
| P10 | Any id from 0 to 2^63-1 works, however badly distributed, and an unknown id reads as a vertex with zeros and no edges. | contract: The graph | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | Held (all runs). |
| P11 | An acknowledged batch survives the loss of any one machine's disk, or its replacement by an old or damaged copy. | contract: promise 1; running.md: top | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.6.0 by [a damaged registry](../journal/bugs/damaged_registry_lets_init_replace_the_cluster.md) or [a damaged leader](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md); mostly fixed since. Earlier: Second record: held. First record: held. | Partly (`expiry`, `latest`, `copies`): held for log nodes' and workers' empty and old disks. |
| P12 | An acknowledged batch survives the power loss of any one machine, or of all: two of three log nodes sync the batch, and then its position. | contract: promise 1; guarantees.md: What is promised | Broken on 0.6.0 by [a damaged registry](../journal/bugs/damaged_registry_lets_init_replace_the_cluster.md) or [a damaged leader](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md); mostly fixed since. Earlier: Held (`power`), with unsynced writes dropped. |  |
| P13 | Repeating a `(writer, sequence)` pair, even from a new process, returns the first position and applies nothing. | contract: Python client | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | Held (all runs). |
| P14 | A pair too old to recognise (beyond the last 8,192, or 64 after an idle hour, or an expired automatic writer) raises `InvalidInput` and is never applied again, unless an admin has erased the writer. | contract: Python client; client.md: Writing; log.md: Limits | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Third record, of 0.6.0: held. Earlier: Not checked on 0.4.0. On 0.2.0: partly (`interface`): held beyond 8,192. Not idle writers or sessions. |  |
| P15 | A writer's sequences may have gaps, and a skipped one may still be used while it is above those forgotten. | log.md: Limits | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | On 0.2.0: held (`interface`). |
| P16 | After `writers forget`, an old write raises `InvalidInput` and higher sequences are accepted. | operations.md: Writers' names | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Third record, of 0.6.0: held. Earlier: Not checked on 0.4.0. On 0.2.0: held (`interface`). |  |
| P19 | A row tagged `p`, stale or not, equals a float64 computation on exactly the batches up to `p`, while the stream runs: within 1e-5 for the stand-in with features within 8, else 1e-5 * max(1, m / 8). | contract: promise 3; client.md: Reading | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [attention on several workers gives wrong rows](../journal/bugs/attention_on_several_workers_gives_wrong_rows.md); [cast of counts to flags is dropped](../journal/bugs/cast_of_counts_to_flags_is_dropped.md); [file forgets the limit it was exported for](../journal/bugs/file_forgets_the_limit_it_was_exported_for.md); [integer features are taken in the order of their casts](../journal/bugs/integer_features_are_taken_in_the_order_of_their_casts.md); [read gives another vertexs embedding](../journal/bugs/read_gives_another_vertexs_embedding.md); [rolled out undirected model keeps removed edges](../journal/bugs/rolled_out_undirected_model_keeps_removed_edges.md); [serve forked during a write gives wrong rows](../journal/bugs/serve_forked_during_a_write_gives_wrong_rows.md); [tables columns come before an integer x](../journal/bugs/tables_columns_come_before_an_integer_x.md). | Second record: held. Held (all runs): at worst a quarter of the tolerance. |
| P20 | The error does not grow with the length of the history. | contract: promise 3 | Second record: held. First record: held. | Partly: held over 28,000 batches (`copies`). |
| P21 | Answers have the same bits for any number of cores, workers or replicas. | architecture.md: A window; models.md: How exact | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [attention on several workers gives wrong rows](../journal/bugs/attention_on_several_workers_gives_wrong_rows.md). | On 0.2.0: partly (`interface`): a backup that was restored on three workers gave the same bits. |
| P22 | Sums are exact for features at the limit and up to 2^32 edges at a vertex; a number too large for float32 is infinity, or `null` in JSON. | models.md: How exact | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. At `bcf28313`: partly (`families`): held for 20M edges at the limit; not 2^32 edges. |  |
| P25 | Once a client has seen position `p` for a vertex, no read that it begins later gives less, across failover, restarts, resizes and rollouts. | contract: promise 4; resizing.md: What clients see | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | Held (all runs). |
| P26 | A client that adopts another's `seen()` token, or is forked from it, never reads behind what that one had read. | contract: promise 4; client.md: Connecting, Reading | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | Held for tokens (all runs) and forks (`copies`, `links`, `relays`). |
| P27 | A read with `at_least` gives no lower position: it waits until its timeout, and then raises `Unavailable`. | contract: Python client | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | Held (all runs). |
| P28 | A partition that lags, or has no worker, holds up only the reads of its own vertices. | contract: promise 4; guarantees.md: What happens in each fault | Third record, of 0.6.0: held. Earlier: **Broken on a build after 0.4.0, with no whole fix recorded:** [slow copy keeps the sound one from its turn](../journal/bugs/slow_copy_keeps_the_sound_one_from_its_turn.md). | At `8c92d55d`: held (`recoveries`). |
| P29 | A row not marked `stale` has every batch acknowledged more than 2 s before the read began. That holds through any freeze of clocks that does not include the reader. | contract: promise 5; guarantees.md: Frozen clocks | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [frozen gateway and worker](../journal/bugs/known_k13_frozen_gateway_and_worker.md). | Second record: held. First record: held, with no clock frozen. Held (all runs). No clock was frozen. |
| P30 | The mark does not rely on synchronised clocks, and moving one machine's clock has no effect (C4). | contract: promise 5; guarantees.md: What happens in each fault | Partly (`wrong-clocks`): held for log nodes and a worker, by 3 s to two days. Not for NATS's servers or clients. |  |
| P31 | While the cluster is healthy and within its rated load, no row is stale and no call fails (L3, L4). | contract: promise 5; guarantees.md: What is promised | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). **Broken by a known bug that is still open:** [trouble after recovery on full cores](../journal/bugs/trouble_after_recovery_on_full_cores.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [full copies all stop answering](../journal/bugs/known_k22_full_copies_all_stop_answering.md). Broken on 0.4.0; fixed since, and not checked again from outside: [giant window makes reads fail](../journal/bugs/giant_window_makes_reads_fail.md); [assuming starves other readers](../journal/bugs/known_k16_assuming_starves_other_readers.md); [new clients rows are marked](../journal/bugs/known_k39_new_clients_rows_are_marked.md); [forked childs rows are marked](../journal/bugs/known_k43_forked_childs_rows_are_marked.md); [save falls behind a growing graph and writes stop](../journal/bugs/save_falls_behind_a_growing_graph_and_writes_stop.md). | Partly: held between faults, at a light load. **In doubt** for 17 shards on seven cores, where 24 reads were marked just after two recoveries (`timed-grid`; none on 14 cores), and for [a client that forks](../journal/runs/promises-of-0.4.0.md#what-no-rule-forbids). |
| P34 | `Overloaded` means that no attempt of that write was applied, or ever will be; a write that was saved is never answered `Overloaded` (L23). | contract: Python client; guarantees.md: What is promised | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [pipelined write is applied after its 429](../journal/bugs/pipelined_write_is_applied_after_its_429.md). | Second record: held. First record: held, though few writes were refused. Held (all runs). |
| P35 | `InvalidInput` names the row and the reason, and nothing of the batch is applied; features must be finite and at most 1e4 (or `--feature-limit`). | contract: The graph, Python client | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Partly (all runs): nothing of an invalid batch was applied. |  |
| P36 | A write that times out raises `OutcomeUnknown` with the writer and sequence to repeat it with, and repeating it finds out its outcome. | contract: Python client | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held. First record: held. | Held (all runs). |
| P37 | Every call honours `timeout=` (30 s by default), and every error derives from `graphtide.Error`. | contract: Python client; client.md: Timeouts and errors | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: [broken, and fixed since](../journal/bugs/forked_coroutine_gets_runtime_error.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [close does not wait for a clock or a second caller](../journal/bugs/close_does_not_wait_for_a_clock_or_a_second_caller.md); [forked child hangs for ever](../journal/bugs/forked_child_hangs_for_ever.md); [serve ignores timeouts](../journal/bugs/serve_ignores_timeouts.md). | Second record: held. First record: no Python call overran its timeout by 1.5 s. Partly (all runs): held for the recorded reads and writes, with 1 to 5 s of slack. |
| P38 | A write is held at most 2 s for lag or room, or 5 s with the client's queue, before `Overloaded`, unless it is a giant; writers are held back at 2.5 s of lag, 4 s while paced, and 6 s after a giant. | log.md: Limits | **Broken by a known bug that is still open:** [a crowd of writers starves some](../journal/bugs/a_crowd_of_writers_starves_some.md); [an overload first stops all writes](../journal/bugs/an_overload_first_stops_all_writes.md). | On 0.3.0: partly (the timed runs): no lone write was held over 3 s, unless the log was at fault. |
| P39 | When writers offer more than the log can take, it goes on at nearly its capacity, and the excess gets `Overloaded`. | log.md: With many workers and writers | **Broken by a known bug that is still open:** [a crowd of writers starves some](../journal/bugs/a_crowd_of_writers_starves_some.md); [an overload first stops all writes](../journal/bugs/an_overload_first_stops_all_writes.md). | At `bcf28313`: held once (`bounds`): with 1,200 writes in flight, 119% as much was saved as with 16. Not tried on two crowded cores, where it is a known issue. |
| P127 | A client that has just connected, or was silent for 2 s, gives an unmarked row only if the log proves it fresh. If the log is away, its read waits for at most 1 s, and is answered and marked. | guarantees.md: Frozen clocks | Second record: held. First record: held, with no clock frozen. | On 0.2.0: partly (all runs): new clients got no old row unmarked. No clock was frozen. |
| P130 | A removal that finds nothing is counted, in `status` and the metrics (L26). | contract: The graph; operations.md: Alerts | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P148 | Op 4, `clear_edges`, removes every copy of an edge, with or without `keep`. | contract: The graph, Time | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [clearing unknown edges exhausts memory](../journal/bugs/clearing_unknown_edges_exhausts_memory.md). | Second record: held. First record: held without `keep`. Held (the runs at `ad1ef47f`), without attributes. |
| P152 | When more is written than the workers can apply, writes stop once, and are then accepted evenly at the best replica's rate, and at 1 MB/s at least. The excess gets `Overloaded` after 2 s. Pacing ends 8 s after the last wait. | log.md: Pacing | **Broken by a known bug that is still open:** [a crowd of writers starves some](../journal/bugs/a_crowd_of_writers_starves_some.md); [an overload first stops all writes](../journal/bugs/an_overload_first_stops_all_writes.md). | On 0.3.0: partly (`glut`): held for 16 s at 1 MB/s. [The first stop](../journal/runs/promises-of-0.3.0.md#what-was-slow) lasted over 12 s, and a new sequencer lets another burst in. |
| P153 | P1, P13, P34 and P36 hold for a write that is being paced, or waits as a giant, when it is repeated or its sequencer is lost. | contract: Python client; log.md: Pacing | Third record, of 0.6.0: held for giants. Earlier: Not checked on 0.4.0. On 0.3.0: held (`paced`, `glut`, `last`). |  |
| P154 | Batches that set or remove vertices of over 1M arcs together are accepted one at a time, in the order in which they came, and at most one while no replica is whole (L15). | log.md: Pacing | Broken on 0.4.0; fixed since, and not checked again from outside: [named giant is refused long before its timeout](../journal/bugs/named_giant_is_refused_long_before_its_timeout.md). | On 0.3.0: partly (`paced`, `last`): giant batches waited for their turns. Their order was not judged. |
| P155 | Only its `timeout` limits a giant batch's wait for its turn. It then gets `Overloaded`, and `ingest` and connectors try again. | log.md: Pacing; client.md: Writing | Third record, of 0.6.0: held for giants. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [named giant is refused long before its timeout](../journal/bugs/named_giant_is_refused_long_before_its_timeout.md). | On 0.3.0: partly (`paced`, `last`): held for the client. |
| P156 | No other batch waits behind a giant one, not even its writer's. | log.md: Pacing | Third record, of 0.6.0: held for giants. Earlier: Not checked on 0.4.0. On 0.3.0: partly (`paced`): another writer waited at most 0.1 s, with the only worker killed meanwhile. |  |
| P188 | `Updates` ignores `features` outside op 2 and `time` in ops 2 to 4; an id below 0 or over 2^63-1, or a kind over 255, is `InvalidInput`. | contract: The graph, Python client, Time | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P189 | A write that raised `OutcomeUnknown` can be repeated for an hour, however many followed it, and is never applied twice (C11). | client.md: Writing | Second record: held. First record: held. **Withdrawn in 0.6.0,** by [the changelog](../CHANGELOG.md#promises-that-are-withdrawn): the hour for named writers, and at the bounds on sessions and remembered writes. The rest stands. |  |
| P190 | A repeated pair applies nothing whatever its batch holds; a name has up to 200 printable characters, and `~` begins only automatic ones. | client.md: Writing; log.md: Limits | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P191 | Pacing is given up for 30 s at a time only where windows are long however little they hold; else a paced window holds about 1.2 s of work. | log.md: Pacing | Not checked. |  |
| P192 | After 2x overload nothing is lost, memory peaks at most 1.25 times as high, and refusals and marks end within 10 s. | benchmark.md: The writes | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Not checked. |  |
| P193 | On ten cores, with 2.4M vertices, 48M edges, TLS and 320,000 ids read a second, 1M updates a second hold for a minute: no stale row, p99 of 250 ms for writes and 20 ms for reads. | README.md: How fast; performance.md: top | Not checked. |  |
| P194 | No answer depends on which vertices are cached, and caches take at most 8% of the graph's memory, or what lists of over 256 arcs need. | architecture.md: The caches | Broken on 0.4.0; fixed since, and not checked again from outside: [attention on several workers gives wrong rows](../journal/bugs/attention_on_several_workers_gives_wrong_rows.md); [read gives another vertexs embedding](../journal/bugs/read_gives_another_vertexs_embedding.md). |  |

## The log and faults

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P17 | A batch that is damaged on its way into the log is sent again, and never acknowledged as damaged. | log.md: top; guarantees.md: What is assumed | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. At `bcf28313`: held (`garbled`), for batches altered between clients and the log. |  |
| P18 | The log is trimmed only behind snapshots that are synced on two nodes, or in S3. | guarantees.md: What is promised; snapshots.md: Snapshots | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Third record, of 0.6.0: held, thinly. Earlier: Not checked on 0.4.0. On 0.3.0: partly (`s3`): not trimmed while S3 was paused. |  |
| P23 | A window whose updates were lost, doubled, altered or misrouted never reaches a graph, a snapshot or an answer; if that lasts, rows are marked stale. | guarantees.md: The checksum of each window | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. At `bcf28313`: partly (`altered`): held for altered updates. |  |
| P24 | `verify` checks every aggregator, mirror and replica, and exits with 1 if any was wrong; after a failed audit or checksum `status` says `degraded` and names the worker. | `verify --help`; guarantees.md: What is promised | Last record, of 0.9.0: [broken](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Third record, of 0.6.0: held in part. Earlier: Second record: `verify` passed in each run that got that far. First record: `verify` passed, but that it finds a wrong aggregator was not judged. | From `821b3bc3` on: partly (`upkeep`, `remainder`): held for aggregators, mirrors and replicas. One trial failed by its own fault: see [the runs](../journal/runs/promise-checks.md#the-runs-from-821b3bc3-on). |
| P45 | When a worker of the only replica dies, writes go on (128 MiB of backlog a core, or 4 bytes an edge if more), other vertices stay readable, and it restarts or a spare takes over after 4 s. | guarantees.md: What happens in each fault; log.md: Limits | Third record, of 0.6.0: held. Earlier: **Broken on 0.4.0, and still open:** [additions refused while a worker is away](../journal/bugs/known_k27_additions_refused_while_a_worker_is_away.md). | Partly (`latest`, `timed-grid`): writes went on, and a spare took over. A known issue stops additions sooner if memory is short. |
| P46 | On the standard rig a restarted worker is fresh within 10 s, or 30 s with an empty disk. | benchmark.md: Faults | Third record, of 0.6.0: held. Earlier: Not checked on 0.4.0 at that size. On 0.3.0: **BROKEN** on full cores, with five shares on one: [10.3 s](../journal/runs/promises-of-0.3.0.md#no-kernel-compiles-late). Held for a small graph, in 4.6 s (`last`). |  |
| P47 | A paused or cut-off worker gives only exact rows, marked; it goes on where it was, or becomes the spare. | guarantees.md: What happens in each fault | Third record, of 0.6.0: held. Earlier: Second record: held for data and recovery, with times not judged. | Held (`copies`, `links`, `timed-grid`). |
| P48 | Any number of workers may fail at once, and (up to 16 in a replica and 4 GiB of snapshots) lose their disks. | guarantees.md: What is assumed | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [featureless removals make an unreadable snapshot](../journal/bugs/featureless_removals_make_an_unreadable_snapshot.md). | Second record: held. First record: held for data and recovery, with times not judged. Partly (`expiry`): held for all workers at once, but not for all their disks. |
| P49 | With two or more replicas, any one copy's fault fails no read and marks no row (L16, L17, L22). | contract: Commands; guarantees.md: What happens in each fault; client.md: Reading | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). **Broken on a build after 0.4.0, with no whole fix recorded:** [slow copy keeps the sound one from its turn](../journal/bugs/slow_copy_keeps_the_sound_one_from_its_turn.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [full copies all stop answering](../journal/bugs/known_k22_full_copies_all_stop_answering.md); [losing one copy fails reads](../journal/bugs/known_k36_losing_one_copy_fails_reads.md). Broken on 0.4.0; fixed since, and not checked again from outside: [assuming is stale beside a fresh copy](../journal/bugs/assuming_is_stale_beside_a_fresh_copy.md); [edges and features are old with no mark](../journal/bugs/edges_and_features_are_old_with_no_mark.md); [idle client gets stale rows beside a fresh copy](../journal/bugs/idle_client_gets_stale_rows_beside_a_fresh_copy.md). | Second record: three reads with a timeout of 0.2 s failed while the only relay was muted, on crowded cores. Held for reads with a timeout of 1 s (`copies`, `links`, `relays`, `expiry`), and for two of four copies at once. A few with 0.2 s timed out: see L17. |
| P50 | A worker whose network is slow, lossy or cut off from its peers is named by `status`, and a spare takes over after about 10 s. | guarantees.md: What happens in each fault; operations.md: Stragglers | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. At `8c92d55d`: held (`stragglers`), in two faults. |  |
| P51 | A spare takes only a vacant assignment, or that of a holder that is silent or straggles: an overload or a stalled log replaces nobody. | operations.md: Stragglers; deployment.md: One node on each machine | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. At `8c92d55d`: held (`stragglers`, `hostile`, `fleet`). |  |
| P52 | Workers of one machine keep to one replica, except as a last resort, which `status` names. | deployment.md: One node on each machine | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. At `8c92d55d`: held (`fleet`, `ray`); the last resort was not seen. |  |
| P54 | When the sequencer or a stream's leader is lost, writes wait about a second (at most about 2 s), reads go on, and the old sequencer is fenced (C10). | guarantees.md: What happens in each fault; benchmark.md: Faults | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). **Broken on 0.4.0, and still open:** [slow disks stop elections](../journal/bugs/known_k24_slow_disks_stop_elections.md). | Second record: held where measured: 0.9 to 1.8 s, four times. Held (`expiry`, `power`, `timed-grid`): writes waited 0.7 to 1.5 s. |
| P55 | One log node's slow, lossy or cut network, or slow disk, stops writes for under 4 s, and `status` names it. | guarantees.md: What happens in each fault; log.md: When a log node is slow | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). **Broken on 0.4.0, and still open:** [slow disks stop elections](../journal/bugs/known_k24_slow_disks_stop_elections.md). **Broken by a known bug that is still open:** [elections fail after large packets return](../journal/bugs/elections_fail_after_large_packets_return.md); [failed election on starved cores](../journal/bugs/failed_election_on_starved_cores.md); [sequencers depose each other](../journal/bugs/sequencers_depose_each_other.md). | Partly (`log-links`, `power`): writes waited at most 1.5 s. Known issues break it on full cores. |
| P56 | A client and a worker that are left with a deposed leader get no acknowledgement, and only exact rows, marked after 2 s. | guarantees.md: What happens in each fault | First record: held for data and recovery, with times not judged. | Held (`log-links`). |
| P57 | A log node that returns with an old, empty or damaged disk costs clients nothing more than its absence, needs no operator, and does not vote until it may. | guarantees.md: What happens in each fault; log.md: When a disk is damaged | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.6.0 by [a damaged registry](../journal/bugs/damaged_registry_lets_init_replace_the_cluster.md) or [a damaged leader](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md); mostly fixed since. Earlier: Second record: held for data and recovery, with times not judged. First record: held for data and recovery, with times not judged. | Partly (`expiry`, `latest`): held for an old disk and for empty ones. |
| P58 | A second log node's crash or cut, before `log_has_copies` is true again, loses nothing, and stops writes only until the faults are over (L5, L6). | guarantees.md: What is assumed | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.6.0 by [a damaged registry](../journal/bugs/damaged_registry_lets_init_replace_the_cluster.md) or [a damaged leader](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md); mostly fixed since. Earlier: **Broken by a known bug that is still open:** [node restarts while another is away](../journal/bugs/node_restarts_while_another_is_away.md). | **BROKEN**, as L5 says. |
| P59 | After everything loses power, the cluster comes back with all its data once the three log nodes are started, one of them with an empty disk if need be. | guarantees.md: What happens in each fault | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.6.0 by [a damaged registry](../journal/bugs/damaged_registry_lets_init_replace_the_cluster.md) or [a damaged leader](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md); mostly fixed since. Earlier: Second record: held when every process was killed, with times not judged. First record: held when every process was killed, which loses no page cache. | Partly (`power`): held twice, and writes waited under 9 s. No disk was empty. |
| P60 | A log node that waits for a missing one starts once given `trust-this-disk`, which holds for one start. | log.md: When a log node does not start | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Third record, of 0.6.0: held. Earlier: Not checked on 0.4.0. At `bcf28313`: held (`two-faults`). **Changed in 0.8.0:** it may first wait 315 s. |  |
| P61 | One log node's full disk is as if the node were lost; with two or three nearly full, writes get `Overloaded` with the reason, reads go on, and writes resume by themselves when there is room. | guarantees.md: What happens in each fault; log.md: When a disk is full | Third record, of 0.6.0: held. Earlier: **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [refused writes fill the logs disks for good](../journal/bugs/refused_writes_fill_the_logs_disks_for_good.md). | On 0.3.0: held (`disks`), for one nearly full disk and for two. |
| P63 | The cluster is whole again within 60 s of the end of each fault, with no operator, and no read is stale or fails, and no write is refused, more than 30 s after it. | soak.md: When it holds; the 60 s is now only in `checks/PROMISES.md` | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held, but for two runs on starved cores that were not healthy after 100 s, and were not judged. First record: healthy within 60 s of every fault, but once 114 s after a dump on starved cores, which was not judged. | Held (the runs after `power`). |
| P122 | Unless two log nodes have 96 MiB free, plus twice their largest snapshot until the next has claimed its room, writes get `Overloaded` with the reason. | log.md: Limits | Third record, of 0.6.0: held. Earlier: Not checked on 0.4.0. From `821b3bc3` on: partly (`disks`): held for free room; not the 16 GiB. The room that is needed has [grown since 0.4.0](../docs/limits.md). |  |
| P129 | The log runs only on Graphtide's own log nodes, and any other NATS cluster is refused. | deployment.md: Leaving your own NATS servers | Not checked. |  |
| P157 | Once the log has a third of its room, and 256 MiB, workers save snapshots without waiting for their turn. | log.md: Limits | Broken on 0.4.0; fixed since, and not checked again from outside: [save falls behind a growing graph and writes stop](../journal/bugs/save_falls_behind_a_growing_graph_and_writes_stop.md). |  |
| P165 | A routine audit covers at most about 4M of a worker's arcs. | guarantees.md: What is promised | Not checked. |  |
| P182 | A worker that stalls for over 1 s three times in a minute is named if that makes its rows stale. **Changed in 0.10.0:** no spare takes over. With other copies, its stalls fail and mark no read. | operations.md: Stragglers | Partly (`copies`): held for the reads. There was no spare. |  |
| P183 | In a replica of over 16 workers, log readers replay from their own memory after a loss, with the same answers. | log.md: With many workers and writers | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held for data and recovery, with times not judged. | Held (`timed-grid`). |
| P195 | Nodes that have seen writes which the log has lost stop it, and `status` asks for an operator. | log.md: When the log has been rolled back | Third record, of 0.6.0: held. Earlier: Not checked. |  |
| P196 | A log node with another cluster's disk moves it aside and refills; two nodes of one name never both run. | log.md: When a log node does not start | Third record, of 0.6.0: held. Earlier: Not checked. |  |
| P197 | A rotten block of the log is found within two minutes for each GiB, a deleted Raft file within 6 s, and the copy is refilled (L7). | log.md: When a disk is damaged | Broken on 0.6.0 by [a damaged registry](../journal/bugs/damaged_registry_lets_init_replace_the_cluster.md) or [a damaged leader](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md); mostly fixed since. Earlier: Not checked. |  |
| P198 | With no disk left, a log node spends its 16 MiB reserve: reads stay fresh, and `up` and `backup` work. | log.md: When a disk is full | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Third record, of 0.6.0: held in part. Earlier: Not checked. |  |
| P199 | A worker that no majority of replicas agrees with gives no rows and fails `ready`, while writes go on. | operations.md: Replicas that disagree | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Not checked. |  |

## Snapshots, backup and restore

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P62 | A store that returns with an empty, old or damaged disk is sent what it lacks, and one that is away or full for 30 s has its copies made elsewhere. | snapshots.md: Snapshots | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Second record: held for data and recovery, with times not judged. First record: held for data and recovery, with times not judged. | On 0.2.0: partly (all runs): `status` had its copies again after each fault. |
| P73 | Loading checks every row before anything is saved; the last row of a vertex counts; if a loader fails or is silent for 90 s, nothing counts. | snapshots.md: Loading a graph | Not checked on 0.4.0. On 0.2.0: partly (`interface`): a graph with a bad row was not loaded. **Changed in 0.6.0,** by [the changelog](../CHANGELOG.md#promises-that-are-withdrawn): two loaders that are cut off only from each other fail after 270 s. Nothing counts then either. |  |
| P75 | With snapshots in S3, batches are still applied once and in order, and reads are exact, and fresh or marked. | deployment.md: An existing S3 bucket | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held for data and recovery, with times not judged. | On 0.3.0: held (`s3`). |
| P97 | A backup is exactly the graph at one position, with the model, and is made while the cluster serves. | snapshots.md: Backups | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [backup across a rollout has the replaced rows](../journal/bugs/backup_across_a_rollout_has_the_replaced_rows.md). | Second record: held on the watched vertices. First record: held on the watched vertices. Held (all runs), under faults. |
| P98 | A backup restores into a cluster of any size or release, and sending again the batches above its position gives the same graph. See also P132 to P134. | snapshots.md: Backups | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [backup cannot go back a release](../journal/bugs/backup_cannot_go_back_a_release.md); [backup of a type named metadata cannot be restored](../journal/bugs/backup_of_a_type_named_metadata_cannot_be_restored.md); [init on an upgraded fleet ignores the backup](../journal/bugs/init_on_an_upgraded_fleet_ignores_the_backup.md). | On 0.2.0: partly (`interface`): held into another size. |
| P128 | A cluster's folder that was copied, or moved to another disk, is refused by `connect` and every command until `up --copy` or `--moved`. So a write through a folder lands in that folder's cluster, or fails. | running.md: On one machine | **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [disk image takes the originals writes](../journal/bugs/known_k04_disk_image_takes_the_originals_writes.md). |  |
| P132 | A backup or a saved graph loads whole or not at all, unless `--unchecked`. | snapshots.md: Backups | Broken on 0.4.0; fixed since, and not checked again from outside: [damaged backup list is restored without edges](../journal/bugs/damaged_backup_list_is_restored_without_edges.md). | On 0.2.0: partly (`interface`): a whole backup loaded. |
| P133 | A backup holds the writers' sequences and the sources' places as of its position. After a restore, a repeated write, `ingest` or connector applies exactly what the backup lacks, or stops with the reason. | snapshots.md: Backups; connectors.md: After a restore | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P134 | A restored cluster is a new one: a fleet needs a new token, an old `seen` token is refused, and no process talks to another cluster's log (`AnotherCluster`). | contract: Positions and promises; snapshots.md: Backups, One cluster and another | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [restore takes a live token](../journal/bugs/known_k02_restore_takes_a_live_token.md). Broken on 0.4.0; fixed since, and not checked again from outside: [init on an upgraded fleet ignores the backup](../journal/bugs/init_on_an_upgraded_fleet_ignores_the_backup.md). |  |
| P135 | A snapshot's graph and its own bytes are checked before it counts. | guarantees.md: What is promised | Broken on 0.4.0; fixed since, and not checked again from outside: [featureless removals make an unreadable snapshot](../journal/bugs/featureless_removals_make_an_unreadable_snapshot.md). | Second record: held. |
| P136 | Snapshots that begin after a vertex is removed do not hold its id. | contract: The graph | Third record, of 0.6.0: held. Earlier: Not checked. The suite tests [the fix](../journal/bugs/removed_vertex_stays_in_snapshots.md). |  |
| P158 | A save or a fetch holds at most about 300 MB, checks each part, and goes on where it stopped: after up to 2 minutes without a store, or 10 without S3. If the worker dies, the last snapshot still counts. | snapshots.md: Transfers | Second record: held for data and recovery, with times not judged. |  |
| P159 | A whole copy restarts from its own disk. Any part that is missing or wrong there is fetched, and its cache may be deleted at any time. A spare deletes its cache after a minute. | snapshots.md: Transfers; operations.md: What can grow | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [cache is never retried once room returns](../journal/bugs/known_k45_cache_is_never_retried_once_room_returns.md). | On 0.3.0: partly (`s3`, `copies`): whole copies gave exact rows after restarts with their disks, with empty ones and with old ones. |
| P160 | `status` gives the snapshots' size and age, and is not healthy while a worker's saves fail. | snapshots.md: Snapshots | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Not checked. |  |
| P161 | A bucket that refuses deletes stops no snapshot, and `status` warns. A running worker replaces a snapshot that is archived or gone. | snapshots.md: In S3 | Broken on 0.4.0; fixed since, and not checked again from outside: [archived or rotten part in s3 goes unnoticed](../journal/bugs/archived_or_rotten_part_in_s3_goes_unnoticed.md); [bucket without deletes fails resize and up](../journal/bugs/bucket_without_deletes_fails_resize_and_up.md). Damage to a later part is found within a pass: 17 minutes for each GiB, and a day at most. | On 0.3.0: partly (`s3`): the snapshots of an emptied bucket were replaced. |
| P162 | A store is sent what it lacks within about two minutes, and such work takes at most half of its disk's time. | snapshots.md: Snapshots | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Not checked. |  |
| P163 | A loader takes less memory than its partition's worker. No timeout ends a load that makes progress, and a file that changes meanwhile fails it. | snapshots.md: Loading a graph | Not checked. |  |
| P167 | A snapshot is exact at the position where its save ends; a save takes up to 0.2 s after a window while both stay under 0.7 s, or else a tenth of its time, and slow storage never slows the windows. | snapshots.md: Saving and restoring | Broken on 0.4.0; fixed since, and not checked again from outside: [featureless removals make an unreadable snapshot](../journal/bugs/featureless_removals_make_an_unreadable_snapshot.md). **Withdrawn in 0.6.0,** by [the changelog](../CHANGELOG.md#promises-that-are-withdrawn): that slow storage never slows a window. One may wait for up to 2 s, so that P120 holds. | Second record: held. On 0.3.0: partly (all runs): workers that restarted from snapshots saved under load gave exact rows. |
| P200 | The log is not trimmed past a running backup or a replica that is catching up, and no snapshot is deleted under a download; a replica that lacks a worker holds it for at most 100 s. | snapshots.md: Snapshots | Broken on 0.4.0; fixed since, and not checked again from outside: [lost copy holds the log twice as long](../journal/bugs/lost_copy_holds_the_log_twice_as_long.md). |  |
| P201 | A snapshot with fewer than two copies, or one that holds a removed vertex, is replaced even if nothing is written. | snapshots.md: Snapshots, Saving and restoring | Third record, of 0.6.0: held. Earlier: Not checked. |  |
| P202 | A save takes about 60 MiB a core, a byte a vertex and the largest vertex's edges; a restore does not hold a snapshot of over 192 MiB in memory. | snapshots.md: Saving and restoring | Not checked. |  |
| P203 | A whole copy caches its snapshot only while twice its size and 1 GiB are free, and the cache never counts as a copy. | snapshots.md: Transfers | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [cache is never retried once room returns](../journal/bugs/known_k45_cache_is_never_retried_once_room_returns.md). |  |
| P204 | Clusters that share an S3 prefix or a store delete only their own snapshots. | snapshots.md: One cluster and another | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Not checked. |  |
| P205 | Loaders that share a file of edges, or see a `--shared` graph differently, are refused; several loaders can restore a divided backup. | snapshots.md: Loading a graph, Backups | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Not checked. |  |
| P206 | `up --copy` gives new ports, tokens and identity; `--moved` keeps them, and is refused while the original runs. | running.md: On one machine | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [copy with linked nodes changes the original](../journal/bugs/copy_with_linked_nodes_changes_the_original.md). |  |

## Resize, rollout and upgrades

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P76 | During `resize` and `rollout`, clients keep their connections, writes never pause, and a node that fails is restarted or replaced as at any other time. | resizing.md: top, What happens | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [resize to four copies never gets its first snapshot](../journal/bugs/resize_to_four_copies_never_gets_its_first_snapshot.md). **Withdrawn in 0.6.0,** by [the changelog](../CHANGELOG.md#promises-that-are-withdrawn), for rows of a replaced table: they wait about 5 s, so that P131 holds. | Second record: held for data and recovery, with times not judged. First record: held, though a write waited 4.8 s in one resize on starved cores. Held (`expiry`, `latest`): between whole copies and shards in both directions, and in a rollout, with a worker killed in each. |
| P77 | One result never mixes two models, `result.model` names the one used, and after `rollout` returns it is the new one. | resizing.md: What clients see | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). First record: held. | Held for one rollout (`latest`). |
| P78 | A `resize` that fails, is killed or meets `down` can be run again or undone, and the next `up` withdraws the new replicas or retires the old. | resizing.md: What happens | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [bucket without deletes fails resize and up](../journal/bugs/bucket_without_deletes_fails_resize_and_up.md). | Second record: held, but only nodes were killed during a resize. At `8c92d55d`: partly (`three-workers`): held for `down`. |
| P79 | Once `resize` has returned, the old machines may all be switched off at once, and no data is lost. | resizing.md: Where the new workers come from | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. At `8c92d55d`: held (`fleet`). |  |
| P80 | A model with other features, types, attributes or directions is refused by `rollout`. | resizing.md: top; types.md: Everywhere else | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. On 0.2.0: partly (`interface`): held for another width of features. |  |
| P99 | A release opens the data of every release in the changelog's table of formats, keeping the graph, positions, tokens and partitioning, and still applies a repeated write or an interrupted `ingest` only once. | operations.md: Upgrades | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. At `8c92d55d`: partly (`upgrade`): held from `3266c08` and `4293658`. Not from the two older releases. |  |
| P100 | Mixing releases causes errors or an outage, and no wrong answer: every unknown format is refused, naming both (C5). | operations.md: Upgrades | Not checked on 0.4.0. At `8c92d55d`: partly (`upgrade`): held for commands of `3266c08` and `4293658`, and for a writer left running. |  |
| P101 | Nodes of releases with the same formats can be restarted one at a time, and with two replicas readers do not notice. | operations.md: Upgrades | Not checked on 0.4.0. At `bcf28313`: held (`fleet`), with one release. |  |
| P131 | No read has one model's weights on another's embedding table: `rollout --graph` switches both at once, whatever fails meanwhile, and changes only the tables' columns (L25). | contract: Models as people train them; resizing.md: A model with embedding tables | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [new weights meet old rows](../journal/bugs/known_k06_new_weights_meet_old_rows.md). Broken on 0.4.0; fixed since, and not checked again from outside: [backup across a rollout has the replaced rows](../journal/bugs/backup_across_a_rollout_has_the_replaced_rows.md); [rollout undoes writes of integer features](../journal/bugs/rollout_undoes_writes_of_integer_features.md). |  |
| P207 | 0.4.0 opens the data of 0.3.0, and old `seen` tokens still work; a backup takes a cluster back to the old release (C6). | CHANGELOG.md: 0.4.0; operations.md: Upgrades | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [backup cannot go back a release](../journal/bugs/backup_cannot_go_back_a_release.md). |  |
| P208 | New workers that cannot keep up, or would refuse additions, never take over; the command gives up after 30 minutes without progress, or at once for memory. | resizing.md: What happens | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Not checked. |  |
| P209 | Of two overlapping commands the later withdraws the earlier, and a slow `resize` never undoes a `rollout`. | resizing.md: What happens | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [earlier rollout withdraws the later](../journal/bugs/earlier_rollout_withdraws_the_later.md). |  |
| P210 | `rollout --graph` is refused if a vertex with a row gets no new one, if a table's columns are written meanwhile, or if `--workers` changes. | resizing.md: A model with embedding tables | Broken on 0.4.0; fixed since, and not checked again from outside: [rollout overwrites a row written while it runs](../journal/bugs/rollout_overwrites_a_row_written_while_it_runs.md). |  |

## Clients, relays and HTTP

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P32 | A client gets a stale row only if no replica that it knows to be serving has a fresh one. | client.md: Reading | Broken on 0.4.0; fixed since, and not checked again from outside: [assuming is stale beside a fresh copy](../journal/bugs/assuming_is_stale_beside_a_fresh_copy.md); [edges and features are old with no mark](../journal/bugs/edges_and_features_are_old_with_no_mark.md); [idle client gets stale rows beside a fresh copy](../journal/bugs/idle_client_gets_stale_rows_beside_a_fresh_copy.md). **Withdrawn in 0.6.0,** by [the changelog](../CHANGELOG.md#promises-that-are-withdrawn), while the fresh replicas are overloaded. | Held (`copies`, `links`, `relays`): the steady reader got no marked row. |
| P33 | While the log is unreachable a connected client goes on reading, and after 2 s the rows are marked. | client.md: Reading | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Held (`expiry`): while the whole log was paused, reads were marked, and none of the steady reader's failed. |  |
| P40 | With too many reads the excess is refused at once with `Unavailable`, and the rest is answered; a client with at most 1,024 ids in flight at a server is never refused. | client.md: When there are too many reads | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. On 0.3.0: held (`shards`): 1,569 reads were refused, and none was a small reader's. |  |
| P41 | One client may be shared by any number of threads or tasks, works in parent and child after a `fork`, and copies each call's arrays before it returns. | client.md: Connecting | Broken on 0.4.0; fixed since, and not checked again from outside: [forked child hangs for ever](../journal/bugs/forked_child_hangs_for_ever.md); [forked childs rows are marked](../journal/bugs/known_k43_forked_childs_rows_are_marked.md); [serve forked during a write gives wrong rows](../journal/bugs/serve_forked_during_a_write_gives_wrong_rows.md). | On 0.2.0: held (`interface`; `tls`, `storm` and the timed runs for forks). |
| P42 | A client finds workers by itself, follows them when they move, outlives any one log node, and reconnects for as long as it is open. | client.md: Connecting | Second record: held for data and recovery, with times not judged. First record: held for data and recovery, with times not judged. | Held (all runs). |
| P43 | `close` fails the reads in flight, and waits for the writes. | client.md: Timeouts and errors | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [close does not wait for a clock or a second caller](../journal/bugs/close_does_not_wait_for_a_clock_or_a_second_caller.md). | On 0.2.0: held (`interface`). |
| P44 | A batch may be empty or take up to 8 MB, and a read takes any number of ids, repeated or not, and answers in their order. | client.md: Writing, Reading | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. On 0.2.0: held (`interface`). |  |
| P53 | A relay that dies, pauses or is cut off costs its reads 30 ms (died) or three round trips, 80 ms at least; with no relay left, clients read directly. | relays.md: What happens when something fails | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: three reads with a timeout of 0.2 s failed while the only relay was muted, on crowded cores. First record: held for data and recovery, with times not judged. **Withdrawn in 0.6.0** where relays times workers exceed 4,096, and [restored in 0.7.0](../journal/bugs/a_crowd_goes_round_its_relays.md): clients there read directly again, and link to 32 partitions a second. | Partly (`relays`, `log-links`): no read with a timeout of 1 s failed. Five with 0.2 to 0.5 s did, as the only relay lost its workers. |
| P81 | Over HTTP a named write may be repeated at any gateway: a repeat returns the first position and applies nothing. | http.md: Keeping the promises | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held, also by Arrow. First record: held for JSON, but the limits were not checked. | Held (all runs but `typed`). |
| P82 | Reads over HTTP, as JSON or Arrow, are exact, fresh or marked, honour `at_least`, and never go backwards if `seen` (under 1 KB) is passed on. | http.md: Keeping the promises, Arrow | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held, also by Arrow. First record: held for JSON, but the limits were not checked. | Held (all runs but `typed`). |
| P83 | 400, 413, 415 and 429 mean that nothing was applied, 503 that this attempt did nothing, and 504 carries the writer and sequence to repeat. A 429 assumes that the network no longer holds an earlier attempt. | http.md: Errors | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [clock moves after its 503](../journal/bugs/clock_moves_after_its_503.md); [gateway failures that are not json](../journal/bugs/gateway_failures_that_are_not_json.md); [pipelined write is applied after its 429](../journal/bugs/pipelined_write_is_applied_after_its_429.md). | First record: held for JSON, but the limits were not checked. Held (all runs but `typed`). |
| P84 | Ids, positions and sequences of 63 bits travel exactly; a body may have 16 MB, a read 10,000 ids (100,000 by Arrow), and a timeout 300 s. | http.md: top, Errors, Arrow | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). First record: held for JSON, but the limits were not checked. | On 0.2.0: held (the timed runs, `interface`). |
| P94 | The Feast store gives each row's embedding, position, mark and model, never goes back within a process, raises `Unavailable` after `timeout_s`, and refuses writes. | serving.md: Feast | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. At `8c92d55d`: partly (`recoveries`): held for the reads of one store during faults. |  |
| P181 | Healthy replicas are each read for a stable slice, and no read waits for one to catch up with another. A bad one's slice is spread over the rest, and returns within 8 s of its being well. | contract: Commands; client.md: With several replicas | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked: a client cannot see which replica answered. See P49. |  |
| P184 | A gateway of several processes is still one: its reads never go back on any connection, its bounds are for all, and if one process ends, all restart. | http.md: More cores | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held. First record: held for JSON, but the limits were not checked. | Hardly checked. Not the bounds, and the rule on order is off from a gateway's fault until the next fault, which was most of `gateway`. |
| P211 | Four whole copies answer about four times the ids of one, and any copy answers any id at once. | performance.md: Whole copies; architecture.md: The caches | Not checked. |  |
| P212 | A slice is the same in every client, gateway and relay (up to 32 workers); it moves after about 30 ms plus three usual answers, and an overload of all moves nothing. | client.md: With several replicas | Not checked. |  |
| P213 | Losing the copy that was ahead delays reads of its slice by at most about one window (L17). | client.md: With several replicas | Not checked. **Broken:** reads wait for [up to two windows](../journal/bugs/known_k36_losing_one_copy_fails_reads.md) (L17). |  |
| P214 | `pip install .` gives a client of NumPy, msgspec, xxhash and uvloop only, for Python 3.11 to 3.13, with the same promises through a folder, a gateway's URL or the log's. | client.md: Installing, Connecting | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P215 | After a fork, the asyncio client raises `InvalidInput` at once on the inherited loop, and a child's `close` does not disturb the parent. | client.md: Connecting | Fourth record, of 0.7.0: [broken, and fixed since](../journal/bugs/forked_coroutine_gets_runtime_error.md). Not checked. |  |
| P216 | Reads give way to updates before rows go stale, but keep a quarter of the cores on average, or more among peers. | client.md: When there are too many reads | Not checked. |  |
| P217 | Relays pass on `assuming`, `edges` and `features`, and change no row's position or mark. | relays.md: top, What happens when something fails | Second record: held as far as rows, edges and clocks show, without counters or refusals. |  |
| P218 | A gateway runs one process of about 40 MB a core; changing `--gateway-cores` or the certificate restarts only it; its metrics cover all its processes, and `/healthz` is `up` only if all run. | http.md: More cores, More gateways; operations.md: Looking | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P219 | Every HTTP failure is `{"error", "message"}`; a wrong or weak token gets 401 or 403; over 1,000 headers, 64 KiB of them, 4M values, or Arrow with compression, dictionaries or views is refused. | http.md: Errors, Arrow | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [gateway failures that are not json](../journal/bugs/gateway_failures_that_are_not_json.md). | First record: held for JSON, but the limits were not checked. |
| P220 | HTTP has `/v1/clock` (write token), `assuming` (JSON or Arrow), `clocks`, and for the admin up to 10,000 `edges` and 1,000 ids' `features`; `/openapi.json` describes it. | http.md: top, Arrow | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |

## Time, assuming and replay

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P149 | With `keep`, edges have times, and promise 3 holds on the arcs that `within` and `latest` let count. The clock is part of the log, and never goes back. | contract: Time | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held as far as rows, edges and clocks show, without counters or refusals. | Held (the runs with times), through failovers, replays, resizes and losses of power, and with a split vertex. |
| P150 | `read(assuming=)`, `edges` and `features` answer as of a position. | contract: Time | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held as far as rows, edges and clocks show, without counters or refusals. First record: held without `keep`. | Held (the runs with times). |
| P151 | `graphtide replay` gives the same bits as a cluster, and `graphtide compile` fills the kernels' cache. | contract: Time, Commands | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P168 | The clock shows one time at each position: on every replica, in every replay, in `result.clocks` and in backups. A restart keeps it, and its mode. | contract: Time; time.md: The clock | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held as far as rows, edges and clocks show, without counters or refusals. | Held (the runs with times). |
| P169 | A real clock follows real time to within a second, also while nobody writes, and moves to a time only once two log nodes have reached it (L18). | contract: Time; time.md: The clock | Held since [a fix](../journal/bugs/slow_answers_put_the_clock_ahead.md) (`expiry`, `wrong-clocks`, `log-links`): at most 0.4 s behind the sending of a batch. |  |
| P170 | One machine's wrong clock neither moves nor stops it, and `status` names that node (L18). | contract: Time; time.md: The clock | Broken on 0.4.0; fixed since, and not checked again from outside: [one clock expires edges](../journal/bugs/known_k1_one_clock_expires_edges.md). | Partly (`wrong-clocks`): held, also while that node restarted, another was down, or all restarted. The naming was not judged. |
| P171 | A manual clock starts at the loaded graph's latest time, and moves only by `advance_clock`, which may be repeated, and returns a position even if the clock was later. | contract: Time | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held as far as rows, edges and clocks show, without counters or refusals. | Held (`latest`). |
| P172 | A real clock refuses a batch that adds or removes an edge over a day ahead. While only one sequencer runs, writes get `Overloaded`. | contract: Time; time.md: The clock | Third record, of 0.6.0: held. Earlier: Not checked. |  |
| P173 | An edge is gone for good once `clock - time >= within`, at each position. One that is already that old is dropped, and one that is ahead counts at once. Both kinds of loss are counted, and the memory is reused. | contract: Time; time.md: Expiry | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [sparks timestamps wrap around](../journal/bugs/sparks_timestamps_wrap_around.md). | Second record: held as far as rows, edges and clocks show, without counters or refusals. Partly (the runs with times): not the counts or the memory. |
| P174 | An edge's default time is the clock at its position. A removal takes one copy with exactly its time, or else the oldest that has not expired there. | contract: Time | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held as far as rows, edges and clocks show, without counters or refusals. | Held (the runs with times). |
| P175 | With `latest`, each receiver counts its own latest arcs, with ties to the higher sender, kind and attributes. Older arcs count again when newer ones go (L19). | contract: Time | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [earliest nanosecond time becomes 2262](../journal/bugs/earliest_nanosecond_time_becomes_2262.md). | Second record: held as far as rows, edges and clocks show, without counters or refusals. Partly (`latest`, `wrong-clocks`, `timed-grid`): held for k of 5, 40 and 300, without types or attributes. |
| P176 | Times travel through both clients, HTTP, `--graph`, backups, `ingest` and the connectors. A bare number, or `time=` without `keep`, is refused. | contract: Time; time.md: Writing times | Broken on 0.4.0; fixed since, and not checked again from outside: [kafka arrow nanoseconds need pandas](../journal/bugs/kafka_arrow_nanoseconds_need_pandas.md). | Second record: held as far as rows, edges and clocks show, without counters or refusals. Partly (the runs with times): held for the blocking client, JSON, Arrow, `--graph` and the making of backups. |
| P177 | A restored backup keeps its edges' times, and its clock if that is manual. A rollout may change `latest`, and refuses another `within`. | time.md: Saying which edges count, Loading and backups | Broken on 0.4.0; fixed since, and not checked again from outside: [damaged backup list is restored without edges](../journal/bugs/damaged_backup_list_is_restored_without_edges.md). |  |
| P178 | A read with `assuming` gives the rows as if that batch came next, with `within`, `latest` and default times. Nothing is saved, no other read sees it, and promises 4 and 5 hold. Only shards, or features of a vertex with over 10,000 arcs, refuse it as invalid (L20). | contract: Time; time.md: Scoring an event | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [assuming is stale beside a fresh copy](../journal/bugs/assuming_is_stale_beside_a_fresh_copy.md). | Second record: held as far as rows, edges and clocks show, without counters or refusals. First record: held without `keep`. Held (`expiry`, `latest`, `wrong-clocks`, `log-links`), to the tolerance. Equal bits were not judged. |
| P179 | `edges` lists each stored copy once, as it was written and the newest first. It and `features` never go behind what the client has seen, and need the admin token. | contract: Time; time.md: Looking at what is stored | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held as far as rows, edges and clocks show, without counters or refusals. First record: held without `keep`. | Partly (the runs with times): not `limit`, or a weaker token. |
| P180 | A query of `replay` sees only the events that are strictly earlier, and the output appears only if the whole input was valid. | contract: Time; time.md: A training set | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [replay ignores at in a partitions folder](../journal/bugs/replay_ignores_at_in_a_partitions_folder.md). |  |
| P221 | Without `keep`, edges cost no more than before, `result.clocks` is NaT, and a file's `time` is unused (L31). | contract: Time; client.md: Reading | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P222 | A time with no zone is UTC, a finer one rounds down to the millisecond, years 1 to 9999 work, and NaT, null or an empty cell is the default. | contract: Time; time.md: Writing times | Broken on 0.4.0; fixed since, and not checked again from outside: [earliest nanosecond time becomes 2262](../journal/bugs/earliest_nanosecond_time_becomes_2262.md); [sparks timestamps wrap around](../journal/bugs/sparks_timestamps_wrap_around.md). |  |
| P223 | With `keep`, a table with `timestamp`, `ts`, `date` or `created_at` and no `time` is refused. | time.md: Writing times | **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [time column in another spelling is dropped](../journal/bugs/time_column_in_another_spelling_is_dropped.md). |  |
| P224 | `keep` may be a dict by edge type: a type left out keeps all, `rev_x` has the k of `x` and counts apart, and without types all kinds count together. | time.md: Saying which edges count, The latest k | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held as far as rows, edges and clocks show, without counters or refusals. |  |
| P225 | With `latest`, degrees count only the arcs that count, and a self loop takes its place even in GCN. | time.md: The latest k | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held as far as rows, edges and clocks show, without counters or refusals. |  |
| P226 | `export` refuses a model that computes with `edge_time`, and with `latest` one that aggregates at both ends of an edge. | contract: Time; time.md: The latest k | Not checked. |  |
| P227 | With `keep`, `serve` and `save_graph` reproduce the model on the arcs that count, and two listed edges are one undirected edge only if their times are equal. | contract: Models as people train them; time.md: An example with times | Not checked. |  |
| P228 | With `keep`, `--graph` needs `time`, loads no edge that is too old and says how many, and a real clock refuses one over a day ahead. | contract: Time; time.md: Loading and backups | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P229 | A backup has exactly the edges not expired at its position; that of a manual clock is refused unless `--clock` is given. | time.md: Loading and backups | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held on the watched vertices. |  |
| P230 | After a stop, a real clock catches up before the first write; `advance_clock` needs a manual clock and the write token. | contract: Time; time.md: The clock | Third record, of 0.6.0: held. Earlier: Not checked. |  |
| P231 | A removal never finds an edge that had expired by its position, and counts as missed; features never expire. | time.md: Expiry | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held as far as rows, edges and clocks show, without counters or refusals. |  |
| P232 | `assuming` gives the very bits of that write, for every model and with the read token; it takes up to 1,000 rows of ops 0 and 2, and may name new vertices. | contract: Time; time.md: Scoring an event | Second record: held within 1e-5, but bits and refusals were not judged. |  |
| P233 | An assumed edge to a celebrity costs no more than another; waiting reads hold up windows for at most a quarter of the time, and the copy of hubs' aggregators is at most 256 MiB. | time.md: Scoring an event | Not checked. |  |
| P234 | `edges` includes arcs that `latest` does not count, `count` counts all, and its columns given to `remove_edges` remove exactly those copies (L27). | contract: Time; time.md: Looking at what is stored | Second record: held as far as rows, edges and clocks show, without counters or refusals. |  |
| P235 | `replay` orders events by `at` (by default an addition's `time`), the earlier file first at ties, takes any form that `ingest` does, and works without `keep`. | contract: Time; time.md: A training set | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [replay ignores at in a partitions folder](../journal/bugs/replay_ignores_at_in_a_partitions_folder.md); [replay reorders files when events is given twice](../journal/bugs/replay_reorders_files_when_events_is_given_twice.md). |  |
| P236 | `replay` keeps the queries' order and columns, replaces no Parquet file but an earlier output, and needs a worker's memory plus about 40 bytes a query (L28). | contract: Time; time.md: A training set | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [replay replaces a parquet file that is not its output](../journal/bugs/replay_replaces_a_parquet_file_that_is_not_its_output.md); [sparks timestamps wrap around](../journal/bugs/sparks_timestamps_wrap_around.md). |  |
| P237 | From a table or Debezium, timed edges need a `time`, so a delete removes its own copy; a null time, or one over a day ahead, is a bad record (C13). | time.md: From Kafka and PostgreSQL | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [dead letter is applied after all](../journal/bugs/known_k42_dead_letter_is_applied_after_all.md). |  |

## Models and serve

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P102 | All six promises hold for every model that exports; any other is refused with `InvalidInput`, never with a crash or a file that computes something else (L14). | contract: Models as people train them; models.md: What is refused | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). **Broken on a build after 0.4.0, with no whole fix recorded:** [rollout puts a written category back](../journal/bugs/rollout_puts_a_written_category_back.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [path is frozen at export](../journal/bugs/known_k05_path_is_frozen_at_export.md). Broken on 0.4.0; fixed since, and not checked again from outside: [attention on several workers gives wrong rows](../journal/bugs/attention_on_several_workers_gives_wrong_rows.md); [cast of counts to flags is dropped](../journal/bugs/cast_of_counts_to_flags_is_dropped.md); [clamped quotient is zero in a small type](../journal/bugs/clamped_quotient_is_zero_in_a_small_type.md); [file forgets the limit it was exported for](../journal/bugs/file_forgets_the_limit_it_was_exported_for.md); [integer features are taken in the order of their casts](../journal/bugs/integer_features_are_taken_in_the_order_of_their_casts.md); [is undirected is frozen for a kind not in the example](../journal/bugs/is_undirected_is_frozen_for_a_kind_not_in_the_example.md). | On 0.3.0: partly (`typed`): held for one model through faults. Only the suite checks the new refusals. |
| P103 | The listed convolutions, attention, aggregators, row functions, link predictors and embedding tables export, in any order and width, up to 256 rounds. | models.md: What can be exported, How exact | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. At `bcf28313`: partly (`families`): held for 16 convolutions. |  |
| P104 | `save_graph` and then `up`, and also `serve`, reproduce the model's own output on the example, self loops included. | contract: Models as people train them | Not checked on 0.4.0. On 0.2.0: partly (both typed runs): held for that model. |  |
| P105 | `serve` has the same methods as `connect`, and gives the same bits as a cluster. | contract: Models as people train them | Broken on 0.4.0; fixed since, and not checked again from outside: [serve forked during a write gives wrong rows](../journal/bugs/serve_forked_during_a_write_gives_wrong_rows.md); [serve ignores timeouts](../journal/bugs/serve_ignores_timeouts.md). | At `bcf28313`: partly (`families`): held for one model's bits. |
| P106 | Direction is inferred from the example and printed; `direction=` overrides it, and is required for a sampled batch; a `rev_` type is kept for you, and writing it is an error. | contract: Models as people train them; models.md: Direction | Not checked on 0.4.0. At `bcf28313`: partly (`families`): held for inference and `direction=`. |  |
| P107 | Each vertex type has its own ids (to 2^56-1), widths and weights; there may be 128 types of vertex and 256 of edge. | contract: Models as people train them; types.md: Types | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [own type column overrides the folder](../journal/bugs/own_type_column_overrides_the_folder.md). | Second record: held as far as rows, edges and clocks show, without counters or refusals. On 0.3.0: partly (`typed`): held for three types of vertex. |
| P108 | Attributes belong to one copy of an edge, and a removal takes one copy with exactly those attributes, or nothing. | contract: Models as people train them; types.md: Attributes | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Second record: held as far as rows, edges and clocks show, without counters or refusals. | On 0.3.0: held (`typed`). |
| P109 | A column or attribute that the model needs and lacks, or that looks meant for it and is unused, is an error. | contract: Models as people train them; types.md: What is refused | **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [time column in another spelling is dropped](../journal/bugs/time_column_in_another_spelling_is_dropped.md). Broken on 0.4.0; fixed since, and not checked again from outside: [arrow write is acknowledged and dropped](../journal/bugs/arrow_write_is_acknowledged_and_dropped.md). | At `bcf28313`: held (`families`). |
| P110 | A plain GraphSAGE `state_dict` and files of earlier versions load, and serving never imports torch. | contract: The model; models.md: The file | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. On 0.2.0: partly (`interface`, the runs without types): a `state_dict` loads, and no server has torch. |  |
| P142 | Only code with one path in eval mode, also with an `adj_t` and in its real dtype, exports; what is served is what calling the model returns, or the embeddings whose pairs it scores. | contract: Models as people train them; models.md: One path in eval mode | **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [path is frozen at export](../journal/bugs/known_k05_path_is_frozen_at_export.md). Broken on 0.4.0; fixed since, and not checked again from outside: [is undirected is frozen for a kind not in the example](../journal/bugs/is_undirected_is_frozen_for_a_kind_not_in_the_example.md). | The suite tests [the fix](../journal/bugs/export_misses_what_no_trial_reaches.md). |
| P143 | A removal finds an undirected edge in either order, and tries its own first. | contract: Models as people train them; models.md: Direction | Broken on 0.4.0; fixed since, and not checked again from outside: [rolled out undirected model keeps removed edges](../journal/bugs/rolled_out_undirected_model_keeps_removed_edges.md). | Second record: held as far as rows, edges and clocks show, without counters or refusals. On 0.3.0: held (`typed`). |
| P144 | A model's file with metadata that is not understood is refused. | contract: Time; models.md: The file | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P238 | `export` leaves the model and data as they were, but for lazy sizes, and writes a file only if trial graphs and the example agree. | models.md: top | Not checked. |  |
| P239 | `up`, `init`, a restore, `rollout` and `ingest` refuse a model and graph that disagree on direction, self loops, kinds or tables, and name the difference. | models.md: What a model and its graph agree on | Broken on 0.4.0; fixed since, and not checked again from outside: [rolled out undirected model keeps removed edges](../journal/bugs/rolled_out_undirected_model_keeps_removed_edges.md). |  |
| P240 | Each thing in the table of refusals, and a file over 1 GiB, raises `InvalidInput` with where, why and what to do. | models.md: What is refused | Broken on 0.4.0; fixed since, and not checked again from outside: [cast of counts to flags is dropped](../journal/bugs/cast_of_counts_to_flags_is_dropped.md); [clamped quotient is zero in a small type](../journal/bugs/clamped_quotient_is_zero_in_a_small_type.md); [integer features are taken in the order of their casts](../journal/bugs/integer_features_are_taken_in_the_order_of_their_casts.md). |  |
| P241 | A weighted GCN takes a vertex's heaviest self loop, and refuses a negative weight; no attention logit overflows, and var and std lose nothing to cancellation. | models.md: Direction, How exact; types.md: Attributes | Not checked. |  |
| P242 | A missing or unknown type, a wrong width, a write of `rev_x` or a read of a type with no embedding is `InvalidInput`. | types.md: Types, What is refused | Not checked. |  |

## Files

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P85 | An `ingest` that is killed and run again applies each row of each file exactly once, in order; so does a pipe with `--writer`. | data.md: Ingest; `ingest --help` | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [growing csv gives an edge of half a line](../journal/bugs/growing_csv_gives_an_edge_of_half_a_line.md); [ingest doubles a loaded graph](../journal/bugs/known_k12_ingest_doubles_a_loaded_graph.md). Broken on 0.4.0; fixed since, and not checked again from outside: [first row taken for a header shifts all ids](../journal/bugs/first_row_taken_for_a_header_shifts_all_ids.md); [renamed file is applied twice](../journal/bugs/renamed_file_is_applied_twice.md). | Held (`copies`, `links`, `relays`). |
| P86 | Running the same command again carries on to the end, and `ingest` waits out a cluster that is busy or has lost a node. | data.md: Ingest | Held (`copies`, `links`, `relays`). |  |
| P87 | A file that has grown carries on; if a row that was applied has changed, `ingest` stops; a bad row stops it and is named, and can be mended. | data.md: Ingest | **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [growing csv gives an edge of half a line](../journal/bugs/growing_csv_gives_an_edge_of_half_a_line.md). | On 0.2.0: held (`interface`). |
| P95 | A dump has every vertex with an edge or features, and no other, all exact at one position that covers every write acknowledged before the command began. | data.md: Dump | Last record, of 0.9.0: [held](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Third record, of 0.6.0: held. Earlier: Second record: held on the watched vertices. First record: held on the watched vertices. | Held (all runs). |
| P96 | During a dump, writes and reads go on, and no read is marked because of it, except by a worker among many that runs out of room (C7). | data.md: Dump | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. On 0.2.0: partly: as for P31, with a dump about every 20 s. |  |
| P137 | A row that another column marks as deleted is never added, through a table, HTTP, `ingest`, `--graph` or a connector. | data.md: Tables of changes; kafka.md: top | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [delete becomes an addition](../journal/bugs/known_k11_delete_becomes_an_addition.md). Broken on 0.4.0; fixed since, and not checked again from outside: [postgres rows marked as deleted are added](../journal/bugs/postgres_rows_marked_as_deleted_are_added.md). |  |
| P138 | `ingest` and `--graph` read CSV and edge lists. Every name within a graph's table is read, is a known marker, or is refused. An undirected list that has every edge both ways is loaded once or refused, and never doubled. | data.md: CSV and edge lists, Loading a graph | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [files misread in silence](../journal/bugs/known_k10_files_misread_in_silence.md). Broken on 0.4.0; fixed since, and not checked again from outside: [ingest doubles a mirrored list after a rollout](../journal/bugs/ingest_doubles_a_mirrored_list_after_a_rollout.md). |  |
| P164 | A dump takes at most half of a worker's free disk, and 9% more memory or 64 MiB. `--timeout` limits only a wait without progress. | data.md: Dump | Not checked. |  |
| P243 | Tables take names in any case, and ids as integers, whole decimals or digits; float ids, vertices with both `id` and `src`, and unknown JSON fields are refused. | data.md: Updates | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [ordinary files are refused](../journal/bugs/ordinary_files_are_refused.md). |  |
| P244 | CSV in UTF-8, plain or in gzip, zstd, bzip2 or lz4, with commas, tabs, semicolons, bars or spaces, loses no row: below the header a full line is a row whatever it begins with, and an open quote is refused. | data.md: CSV and edge lists | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [files misread in silence](../journal/bugs/known_k10_files_misread_in_silence.md). Broken on 0.4.0; fixed since, and not checked again from outside: [first row taken for a header shifts all ids](../journal/bugs/first_row_taken_for_a_header_shifts_all_ids.md). Broken on a build after 0.4.0; fixed since, and not checked again from outside: [rows are dropped as titles](../journal/bugs/rows_are_dropped_as_titles.md). |  |
| P245 | Titles, empty rows and `#` or `%` comments are passed over; two columns with no header are `src` and `dst`; errors count rows from 0; `--column` and `columns.toml` map columns by name, number, range or pattern. | data.md: CSV and edge lists | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [commented header is lost and edges reversed](../journal/bugs/commented_header_is_lost_and_edges_reversed.md); [feature pattern follows each files order](../journal/bugs/feature_pattern_follows_each_files_order.md); [first row taken for a header shifts all ids](../journal/bugs/first_row_taken_for_a_header_shifts_all_ids.md); [ordinary files are refused](../journal/bugs/ordinary_files_are_refused.md). Broken on a build after 0.4.0; fixed since, and not checked again from outside: [header option shifts numbered columns](../journal/bugs/header_option_shifts_numbered_columns.md); [row is taken for the header by a pattern](../journal/bugs/row_is_taken_for_the_header_by_a_pattern.md). |  |
| P246 | `--graph` refuses Delta, Iceberg and Hudi tables, unfinished jobs, a doubled file of edges, mixed formats, an empty folder, and rows whose `op` does not add (C1). | data.md: Loading a graph; types.md: What is refused | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Not checked. |  |
| P247 | `ingest` refuses a moved or copied file without `--writer`, Parquet with a bad page checksum, several Parquet files in one pipe, and a file that would take over 4 GiB. | data.md: Ingest; `ingest --help` | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [renamed file is applied twice](../journal/bugs/renamed_file_is_applied_twice.md). |  |
| P248 | `ingest` sends a slow pipe's JSON lines within about 50 ms, keeps to `--rate` and `--batch-rows`, takes `op`, `kind` or `type` from folders such as `kind=3/`, and stops if a later process takes its file. | data.md: Ingest; `ingest --help` | Not checked. |  |
| P249 | A dump records its position and model, has all types at one position, or one with `--type`, and only one runs at a time. | data.md: Dump; types.md: Everywhere else | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |

## Connectors

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P88 | `ingest --follow` applies each Kafka record or PostgreSQL change exactly once, whichever process is killed or paused, and however long the cluster is away; for Debezium see P140 (L10). | connectors.md: top | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). **Broken on a build after 0.4.0, with no whole fix recorded:** [postgres row once dated ahead takes anothers edge](../journal/bugs/postgres_row_once_dated_ahead_takes_anothers_edge.md). Broken on 0.4.0; fixed since, and not checked again from outside: [debezium delete under an index identity is lost](../journal/bugs/debezium_delete_under_an_index_identity_is_lost.md); [debezium mysql spells one key in two ways](../journal/bugs/debezium_mysql_spells_one_key_in_two_ways.md); [debezium row once dated ahead is never added](../journal/bugs/debezium_row_once_dated_ahead_is_never_added.md); [kafka arrow nanoseconds need pandas](../journal/bugs/kafka_arrow_nanoseconds_need_pandas.md); [kafka arrow record is skipped in silence](../journal/bugs/kafka_arrow_record_is_skipped_in_silence.md); [kafka compaction after a look ahead loses a record](../journal/bugs/kafka_compaction_after_a_look_ahead_loses_a_record.md); [null arrives as the default](../journal/bugs/known_k07_null_arrives_as_the_default.md); [dead letter is applied after all](../journal/bugs/known_k42_dead_letter_is_applied_after_all.md); [postgres undone migration leaves a wrong graph](../journal/bugs/postgres_undone_migration_leaves_a_wrong_graph.md). | On 0.2.0: held (`connectors`), with 62 kills and pauses of connectors. The broker was not Apache Kafka. |
| P89 | Inserts, updates and deletes of mapped rows become the documented changes of edges and features, and a mapping that does not fit the model stops the connector before it reads. | connectors.md: The mapping file | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [debezium placeholder becomes features](../journal/bugs/debezium_placeholder_becomes_features.md). | On 0.2.0: partly (`connectors`): held for inserts, updates and deletes. |
| P90 | Only committed Kafka transactions are read, order holds within a partition, and several processes may share the partitions. | kafka.md: Partitions and groups | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. On 0.2.0: held (`connectors`), with two processes. The broker was not Apache Kafka. |  |
| P91 | PostgreSQL's first copy is of one moment, even if interrupted; later transactions apply in order of commit, each as one batch if it fits in 8 MB; a second process stands by. | connectors.md: PostgreSQL | Not checked on 0.4.0. On 0.2.0: held (`connectors`), through a crash of PostgreSQL. |  |
| P92 | A bad record stops the connector after what precedes it, or is on disk in the dead-letter file before the cluster moves past it; the valid part of a change is still applied. | connectors.md: Bad records | On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). **Broken on a build after 0.4.0, with no whole fix recorded:** [postgres row once dated ahead takes anothers edge](../journal/bugs/postgres_row_once_dated_ahead_takes_anothers_edge.md). Broken on 0.4.0; fixed since, and not checked again from outside: [debezium placeholder becomes features](../journal/bugs/debezium_placeholder_becomes_features.md); [debezium row once dated ahead is never added](../journal/bugs/debezium_row_once_dated_ahead_is_never_added.md); [kafka arrow record is skipped in silence](../journal/bugs/kafka_arrow_record_is_skipped_in_silence.md); [dead letter is applied after all](../journal/bugs/known_k42_dead_letter_is_applied_after_all.md). | From `821b3bc3` on: held (`upkeep`), for Kafka and PostgreSQL. |
| P93 | A connector waits for a cluster or source that has gone away, and stops rather than go on wrongly: lost offsets, a remade topic or table, a dropped or foreign slot, a restored cluster whose place the source no longer has. | connectors.md: When it stops; kafka.md: When it stops | Broken on 0.4.0; fixed since, and not checked again from outside: [kafka accepted truncation excuses retention](../journal/bugs/kafka_accepted_truncation_excuses_retention.md); [kafka one dropped connection stops debezium for good](../journal/bugs/kafka_one_dropped_connection_stops_debezium_for_good.md). | At `8c92d55d`: partly (`remainder`): held for its two trials of connectors that must stop. |
| P139 | A new source of edges applies nothing until its mapping names every other, and a client cannot write under a connector's or `ingest`'s name. | connectors.md: Several sources; client.md: Writing | Not checked. |  |
| P140 | Through Debezium the graph equals the last record of each key, or the connector stops and says why. | kafka.md: Debezium | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). **Broken on a build after 0.4.0, with no whole fix recorded:** [debezium made up key passes once its delete is compacted](../journal/bugs/debezium_made_up_key_passes_once_its_delete_is_compacted.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [kafka purged tombstone leaves its edge](../journal/bugs/kafka_purged_tombstone_leaves_its_edge.md). Broken on 0.4.0; fixed since, and not checked again from outside: [debezium changed key columns do not stop it](../journal/bugs/debezium_changed_key_columns_do_not_stop_it.md); [debezium mysql spells one key in two ways](../journal/bugs/debezium_mysql_spells_one_key_in_two_ways.md); [debezium row once dated ahead is never added](../journal/bugs/debezium_row_once_dated_ahead_is_never_added.md); [debezium widened key passes in one partition](../journal/bugs/debezium_widened_key_passes_in_one_partition.md); [kafka accepted truncation excuses retention](../journal/bugs/kafka_accepted_truncation_excuses_retention.md); [null arrives as the default](../journal/bugs/known_k07_null_arrives_as_the_default.md). Broken on a build after 0.4.0; fixed since, and not checked again from outside: [debezium expired tombstone leaves features of a row without an edge](../journal/bugs/debezium_expired_tombstone_leaves_features_of_a_row_without_an_edge.md). |  |
| P141 | No Kafka record is skipped unless `accept_loss` names its offset; a new group neither loses nor doubles, and a changed mapping is refused. | kafka.md: Partitions and groups, Where a topic begins, When it stops | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [kafka purged tombstone leaves its edge](../journal/bugs/kafka_purged_tombstone_leaves_its_edge.md). Broken on 0.4.0; fixed since, and not checked again from outside: [kafka accepted truncation excuses retention](../journal/bugs/kafka_accepted_truncation_excuses_retention.md); [kafka arrow record is skipped in silence](../journal/bugs/kafka_arrow_record_is_skipped_in_silence.md); [kafka compaction after a look ahead loses a record](../journal/bugs/kafka_compaction_after_a_look_ahead_loses_a_record.md). Broken on a build after 0.4.0; fixed since, and not checked again from outside: [debezium expired tombstone leaves features of a row without an edge](../journal/bugs/debezium_expired_tombstone_leaves_features_of_a_row_without_an_edge.md). |  |
| P250 | A connector needs only the write token, and restarts on any machine with nothing on its disk, but for Debezium's edges. | connectors.md: top | Not checked. |  |
| P251 | In PostgreSQL a vertex is not deleted while it has a row in any mapped table or partition of its type. | connectors.md: The mapping file | Broken on 0.4.0; fixed since, and not checked again from outside: [postgres undone migration leaves a wrong graph](../journal/bugs/postgres_undone_migration_leaves_a_wrong_graph.md). |  |
| P252 | After a migration, even one made while it was stopped, the connector goes on only if the tables have the rows that it followed; `accept_difference` excuses one difference. | connectors.md: Migrations, When it stops | Broken on 0.4.0; fixed since, and not checked again from outside: [postgres undone migration leaves a wrong graph](../journal/bugs/postgres_undone_migration_leaves_a_wrong_graph.md). |  |
| P253 | Debezium's repeats and incremental snapshots do no harm, `before` is never read, and a delete or tombstone removes its key's edges and zeroes its features. | kafka.md: Debezium | Broken on 0.4.0; fixed since, and not checked again from outside: [debezium delete under an index identity is lost](../journal/bugs/debezium_delete_under_an_index_identity_is_lost.md); [debezium mysql spells one key in two ways](../journal/bugs/debezium_mysql_spells_one_key_in_two_ways.md). **Withdrawn in 0.6.0,** by [the changelog](../CHANGELOG.md#promises-that-are-withdrawn): that `before` is never read. It can only stop the connector. |  |
| P254 | A second snapshot, a truncation, a new partition, a changed key or an updated deferrable key stops Debezium's connector; `remove_vertex` and, for edges, `start = "committed"` are refused. | kafka.md: Debezium, When it stops | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [debezium changed key columns do not stop it](../journal/bugs/debezium_changed_key_columns_do_not_stop_it.md); [debezium widened key passes in one partition](../journal/bugs/debezium_widened_key_passes_in_one_partition.md). |  |
| P255 | Debezium's state is checked against the cluster's checksum: a missing, old or foreign file is rebuilt from the topic, or the connector stops. | kafka.md: The state of edges | **Broken on a build after 0.4.0, with no whole fix recorded:** [debezium stops though nothing is lost](../journal/bugs/debezium_stops_though_nothing_is_lost.md). Since 0.4.0 the state also has a copy in Kafka. |  |
| P256 | Compaction stops a topic of edges or updates, and Debezium after `delete.retention.ms`; plain edges stop at a flattened table's record unless `inserts_only`. | kafka.md: top, Compaction | **Broken on a build after 0.4.0, with no whole fix recorded:** [debezium stops though nothing is lost](../journal/bugs/debezium_stops_though_nothing_is_lost.md). **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [kafka purged tombstone leaves its edge](../journal/bugs/kafka_purged_tombstone_leaves_its_edge.md). Broken on 0.4.0; fixed since, and not checked again from outside: [kafka compaction after a look ahead loses a record](../journal/bugs/kafka_compaction_after_a_look_ahead_loses_a_record.md); [kafka one dropped connection stops debezium for good](../journal/bugs/kafka_one_dropped_connection_stops_debezium_for_good.md); [flattened update adds a second edge](../journal/bugs/known_k09_flattened_update_adds_a_second_edge.md). Broken on a build after 0.4.0; fixed since, and not checked again from outside: [debezium expired tombstone leaves features of a row without an edge](../journal/bugs/debezium_expired_tombstone_leaves_features_of_a_row_without_an_edge.md). Since 0.4.0, [compaction stops Debezium](../docs/kafka.md#compaction) unless the rows that it holds are still in the topic. |  |
| P257 | No message shows the database's password, and the lag metrics rise while the connector waits for the cluster. | connectors.md: PostgreSQL, Metrics | Not checked. |  |

## Security

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P111 | Everything listens on loopback unless given `--host`, and every port needs a token, but for the gateway's health checks (C8). | security.md: top | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. On 0.2.0: partly (`interface`): everything listens on loopback, and the gateway needs a token. |  |
| P112 | The servers enforce the roles: a read token cannot write, a write token cannot forge a cut, write to the registry, commit a batch twice or read the log, and stores, loaders and the exchange take only the admin token (L12). | security.md: Tokens | Not checked on 0.4.0. At `8c92d55d`: partly (`hostile`, `ports`, `sheet`): held for the log's ports and the stores. Not loaders or the exchange. |  |
| P113 | `tokens/`, `cluster.json` and `client.json` can be read only by their owner. | security.md: top; running.md: On one machine | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. On 0.2.0: held (`interface`). |  |
| P114 | After `rotate-tokens` the old tokens stop working, and data, positions, sequences and `seen` tokens are kept; if interrupted, it can be run again. | security.md: Changing the tokens | On 0.8.0: [held](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. On 0.2.0: partly (`interface`): held, but it was not interrupted. |  |
| P115 | With `--tls`, all TCP traffic uses TLS 1.3 and trusts only the cluster's authority, a reader or writer cannot pose as a node, and UDP is signed. | security.md: Encryption | Not checked on 0.4.0. At `8c92d55d`: partly (`ports`, `s3`): held for TCP. Not that UDP is signed. |  |
| P116 | Connections without a token (1,024, for 5 s each) cannot take the place of one that has shown it (C12). | security.md: Tokens; operations.md: What can grow | **Broken by a known bug that is still open:** [strangers exhaust the log servers](../journal/bugs/strangers_exhaust_the_log_servers.md). | At `8c92d55d`: held (`hostile`). |
| P117 | Ids are assigned to workers by a random key, which is in no status, gateway answer, log, dump or backup. | security.md: Ids from outsiders | Not checked on 0.4.0. From `821b3bc3` on: held (`bounds`). |  |
| P118 | No batch, read, frame, snapshot or model file can crash or hang a decoder; a bad batch is skipped whole by every worker alike, and a bad snapshot is never partly applied. | security.md: Untrusted bytes | Not checked on 0.4.0. At `8c92d55d`: partly (`hostile`, `ports`): held for junk at the ports. |  |
| P119 | No message or file is a pickle, and a kernel cache that belongs to another user is refused. | security.md: Pickle | Not checked on 0.4.0. At `8c92d55d`: partly (`ports`): no pickle crossed the wire. |  |
| P145 | Off loopback, nothing starts without TLS or `--plaintext`. | security.md: Encryption | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P146 | Read and write tokens cannot fetch the model's weights. Of the registry they see only the description, replicas, workers and relays. | security.md: Tokens, The log's proxies | Not checked. **Changed in 0.6.0,** by [the changelog](../CHANGELOG.md#promises-that-are-withdrawn): they also see hashes of the loaded graph's files. |  |
| P147 | A snapshot in S3 is encrypted, and cannot be read once the log has dropped its key. | snapshots.md: Snapshots that stay in S3 | **Broken on 0.4.0; fixed only in part,** and not checked again from outside: [replaced snapshot in s3 keeps its key](../journal/bugs/replaced_snapshot_in_s3_keeps_its_key.md). |  |
| P258 | `edges`, `features`, weights, `status`, `verify`, `dump`, `backup` and `resize` need the admin token, which the servers check. | security.md: Tokens; time.md: Looking at what is stored | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P259 | A node refuses a token of under 22 random letters and digits, and no reader or writer can hear or forge another's answers. | security.md: Tokens, The log's proxies | Not checked. |  |

## Operations

| id | promise | source | latest result | other results |
|---|---|---|---|---|
| P64 | `up` returns only once the cluster is healthy and the loaded graph would survive the loss of a node; if it fails, it stops what it started. | contract: Commands; running.md: On one machine | On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked on 0.4.0. From `821b3bc3` on: partly (`upkeep`): the loaded graph outlived a disk. |  |
| P65 | On an existing folder, `up` starts whatever is not running and loses nothing, even if every process was killed; an option that differs is refused, but for `--memory-limit`, `--gateway-cores` and the certificate. | contract: Commands; running.md: On one machine | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [copy with linked nodes changes the original](../journal/bugs/copy_with_linked_nodes_changes_the_original.md); [renamed cluster runs on in its successors folder](../journal/bugs/renamed_cluster_runs_on_in_its_successors_folder.md). | Held (`expiry`, `latest`, `wrong-clocks`, `power`). No option differed. |
| P66 | A bare `up` (17 processes) keeps every promise. | running.md: On one machine | Not checked on 0.4.0. At `8c92d55d`: held (`trial`), in two faults. |  |
| P67 | `status` says healthy only if every stream and snapshot has three verified copies (two for over 4 GiB on one machine), a sequencer is active and every partition is fresh; once `log_has_copies` is true, another log node may fail (L7, C2). | running.md: On one machine; guarantees.md: What is assumed | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [broken](../journal/runs/promises-of-0.8.0.md). Broken on 0.6.0 by [a damaged registry](../journal/bugs/damaged_registry_lets_init_replace_the_cluster.md) or [a damaged leader](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md); mostly fixed since. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [archived or rotten part in s3 goes unnoticed](../journal/bugs/archived_or_rotten_part_in_s3_goes_unnoticed.md). | On 0.2.0: partly (the timed runs): no copy was found damaged after `status` was healthy. No disk rotted. |
| P68 | `status` works in any state of the cluster, lists every process of each node, and exits with 1 during a crash loop. | contract: Commands; running.md: On one machine | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [closed home folder crashes commands](../journal/bugs/closed_home_folder_crashes_commands.md). | On 0.2.0: partly (all runs): held, but there was no crash loop. |
| P69 | A supervisor restarts its node's programs, and the watchdog restarts a dead node and leaves a paused one alone. | running.md: top, On one machine | Second record: held for data and recovery, with times not judged. First record: held for data and recovery, with times not judged. | On 0.2.0: held (all runs but `drawn` and `replace`, which have no watchdog). |
| P70 | `down` stops every process, and the data stays. | `down --help` | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [renamed cluster runs on in its successors folder](../journal/bugs/renamed_cluster_runs_on_in_its_successors_folder.md). | On 0.2.0: held (`interface`). |
| P71 | `ready` fails until that node has caught up and has its snapshots; `/readyz` is `up` only if the log or a read has just answered (C3). | deployment.md: One node on each machine; operations.md: Looking | Last record, of 0.9.0: [held in part](../journal/runs/promises-of-0.9.0.md). On 0.8.0: [held in part](../journal/runs/promises-of-0.8.0.md). Not checked on 0.4.0. From `821b3bc3` on: held (`remainder`, `upkeep`). |  |
| P72 | `node` and `init` may be run in any order; `init` may be repeated, and never loads a second graph. | deployment.md: One node on each machine | Broken on 0.6.0 by [a damaged registry](../journal/bugs/damaged_registry_lets_init_replace_the_cluster.md) or [a damaged leader](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md); mostly fixed since. Earlier: Broken on 0.4.0; fixed since, and not checked again from outside: [init on an upgraded fleet ignores the backup](../journal/bugs/init_on_an_upgraded_fleet_ignores_the_backup.md). | At `8c92d55d`: held (`fleet`). |
| P74 | On Ray, a lost worker is replaced after 10 s plus the time to start one, replicas share no machine, the cluster serves without the head or the placer, and a bare `up` makes two whole copies if four fit. | deployment.md: On Ray | Not checked on 0.4.0. At `8c92d55d`: held (`ray`): after the placer and the head had restarted, a lost worker was replaced after 18.6 s. |  |
| P120 | At 95% of a worker's memory limit, reserve included, writes that grow the graph get `Overloaded`, while removals, reads (but see P166) and `resize` go on; what was admitted survives its dearest window, a snapshot, a dump and a restart. | operations.md: Memory | Broken on 0.4.0; fixed since, and not checked again from outside: [clearing repeated edges exhausts memory](../journal/bugs/clearing_repeated_edges_exhausts_memory.md); [clearing unknown edges exhausts memory](../journal/bugs/clearing_unknown_edges_exhausts_memory.md). | Second record: held with times, at a peak of 532 of 900 MiB. From `821b3bc3` on: held (`remainder`), at 700 MiB. |
| P121 | At 80% of a limit on vertices, arcs, neighbours or degree, writes that grow the graph are refused. | operations.md: What can grow | Not checked on 0.4.0. From `821b3bc3` on: partly (`giant`): held for neighbours. |  |
| P123 | At 100,000 named writers a new name gets `Overloaded`, and known names go on; automatic writers are bounded at 100,000 and renew themselves. | contract: Python client; operations.md: What can grow | Second record: 100,000 names were taken, and the next 2,000 refused. | On 0.2.0: partly (`interface`): held for names. |
| P124 | Connections with a token (4,096), unread answers, a client's writes in flight (256 MiB), a gateway's large bodies (8 of writes, 8 of reads) and the sequencer's queue (20,000) are bounded, with the documented refusal. | operations.md: What can grow | Not checked on 0.4.0. From `821b3bc3` on: partly (`bounds`): held for connections, and a client's writes in flight. |  |
| P125 | Snapshots, broken uploads (15 minutes), `output.log` (32 MiB), unfinished dumps, registry keys, model files and compiled kernels (16 versions) do not accumulate. | operations.md: What can grow | Not checked on 0.4.0. From `821b3bc3` on: partly (`upkeep`): held for all but broken uploads. |  |
| P126 | Over an hour of faults no program's memory or node's disk grows over 10% and 32 MiB beyond what the graph explains, nor its descriptors or threads over 10% and 8. | soak.md: When it holds | Not checked on 0.4.0. At `8c92d55d`: held ([the soak](../journal/runs/soaks.md#the-threaded-worker), at `821b3bc3`): nothing grew beyond its limit in an hour of 60 faults. |  |
| P166 | A worker with no room for a window's old rows answers no reads during that window, but no answer is wrong and no write is lost (L16). | operations.md: Memory | Not checked. |  |
| P260 | `make demo` (about 2 minutes), `make test` and the README's examples work as written, from a fresh checkout. | contract: Commands; README.md: Two commands | Not checked. |  |
| P261 | Several clusters share a machine without clashing ports, and deleting or renaming `DIR` stops its cluster. | contract: Commands; running.md: On one machine | Broken on 0.4.0; fixed since, and not checked again from outside: [renamed cluster runs on in its successors folder](../journal/bugs/renamed_cluster_runs_on_in_its_successors_folder.md). |  |
| P262 | With neither `--workers` nor `--cores`, `up` chooses what is best for the cores that its affinity and quota allow (L29). | contract: Commands; running.md: On one machine | Not checked. |  |
| P263 | A flag beats its variable, which beats `--config`, whose unknown keys are refused. | deployment.md: Settings | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P264 | Every metric and alert named in the docs exists and means what is said; `/metrics` has about 200 series at any size, with histograms of reads, writes and freshness. | operations.md: Looking, Alerts | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Broken on 0.4.0; fixed since, and not checked again from outside: [reads with assuming are in no metric](../journal/bugs/reads_with_assuming_are_in_no_metric.md). |  |
| P265 | Servers log one JSON object a line, and never wait for their output; a skipped batch leaves `status` `degraded` through restarts, until `--dismiss`. | operations.md: Logs, A skipped batch | Fourth record, of 0.7.0: held, [in part](../journal/runs/promises-of-0.7.0.md). Not checked. |  |
| P266 | After `graphtide compile`, no start or export compiles; a kernel that fails its checksum is compiled again. | `compile --help`; architecture.md: The code | Broken on 0.4.0; fixed since, and not checked again from outside: [start compiles after compile](../journal/bugs/start_compiles_after_compile.md). |  |
| P267 | `plan` recommends the fewest whole copies of which one can be lost, and is right within a factor of two (C9). | scaling.md: Planning for your own graph, The prices | **In doubt:** a measured run contradicts its plan for the brief's load (C9). Not checked. |  |
| P268 | `helm upgrade` restarts no log node or worker, keeps a replica's number of pods, and never loads a second graph. | kubernetes.md: top, Changing it | Not checked. |  |

## Where the documents promise less than the brief or the contract

The brief and the contract win. Each of these is a bug: restore the promise, or show that it cannot be kept. The quotations are from the documents of 0.4.0. A promise that *cannot be kept* has an argument that no design could keep it; one that is only hard or dear to keep is *open*. L8, L9, L11 and L13 were closed before that.

| id | the brief or the contract | the documents | since 0.4.0 |
|---|---|---|---|
| L1 | brief: a handful of sellers with 25M followers must not "push everyone else past 2 seconds" | scaling.md: five "made reads stale for 9 s"; performance.md: one celebrity gave a lag of 3.8 s | Open. It needs a faster engine. |
| L2 | brief: 1.5M changes and 40M reads a second | README.md: "1.5M, is not reached"; known-issues.md: "only 34% of reads were fresh" | Open. It needs a faster engine. |
| L3 | contract: while healthy, "no row is stale" | guarantees.md: in a client's first 2 s, a read "whose timeout is shorter than the lag is marked" | [Fixed](../journal/bugs/known_k39_new_clients_rows_are_marked.md). |
| L4 | contract: "within its rated load" | performance.md: "not yet a rated load"; models.md: none for any other model | Open. It needs a faster engine. |
| L5 | contract: no exception for a second fault | log.md: a node that restarts while another is away "stops writes until that one returns, or an operator acts" | [Open](../journal/bugs/node_restarts_while_another_is_away.md). |
| L6 | contract: any one machine's fault is survived; P55: under 4 s | known-issues.md: on full cores writes stop for 12 s, 22 s and "over 28 s" | [Open](../journal/bugs/known_k24_slow_disks_stop_elections.md). |
| L7 | contract: a batch survives any one "lost disk" | log.md: a damaged copy "is kept, and goes on voting"; rot is found after two minutes a GiB | [Narrowed](../journal/bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md): a copy that has lost records is found before its server starts, and is not elected in place of a whole one. Rot under a running server is still found after two minutes a GiB. |
| L10 | brief: "applied exactly once" | kafka.md: "A transaction is not applied as one batch", the graph "briefly shows a row's older values"; a wrong `beside` "doubles edges" | Cannot be kept for a wrong `beside`: a second source with the same rows and one with further copies of those edges send the same records. The other two are no weaker, since each record is applied once, and nothing promises a Kafka transaction as one batch. |
| L12 | contract: "never a second application" | operations.md: after `--erase` "an old write that is repeated is applied again"; security.md: writers "can use each other's names" | Names: [cannot be kept](../journal/whose-name-is-it.md#each-others-names), since a new process must be able to repeat a pair with only the shared token. `--erase`: within the contract, by our reading, since it remembers writers "until an admin forgets them". A plain `forget` keeps the promise. |
| L14 | contract: "never a file that computes something else" | known-issues.md: a model "can hide" its path "and is then served wrongly", or differ in float32 unnoticed | [Narrowed](../journal/bugs/known_k05_path_is_frozen_at_export.md): a model can still hide its path on purpose. |
| L15 | as L1 | log.md: "One batch with several giants is not divided, and may mark reads"; only 16,384 vertices count | Open. It needs a faster engine. |
| L16 | contract: "no row is stale" while healthy | operations.md: a nearly full copy "answers no reads", and "copies of the same size would all do it at once" | [Narrowed](../journal/bugs/known_k22_full_copies_all_stop_answering.md): replicas take turns, so one answers. Its rows are marked while it waits. |
| L17 | contract: a copy is lost "without a failed or stale read" | CHANGELOG.md: reads "wait for their next window. Allow for that in reads' timeouts, or run three or more copies" | [Open](../journal/bugs/known_k36_losing_one_copy_fails_reads.md). |
| L18 | contract: the clock "follows real time to within a second"; "No one machine's wrong clock can move it" | time.md: with one log node down it may follow "the earlier of them"; it stops with one sequencer; after a plain `up` a clock set ahead expires edges "for good" | [Declared](../journal/a-leap-of-the-only-clock.md): on one machine a leap holds the clock until the operator accepts it, and a smaller jump is followed. |
| L19 | contract: "a self loop is two arcs" | time.md: "unless the example lists its loops once" | [Cannot be kept](../journal/bugs/known_k14_a_loop_that_is_listed_once_is_one_arc.md) together with the model's own output. |
| L20 | contract: `assuming` has two refusals, "both `InvalidInput`" | time.md: over 4,194,304 arcs or 64 MiB of rows "raises `Unavailable`", or an eighth of that when memory is short | [Open](../journal/bugs/assuming_refuses_reads_near_a_giant.md). |
| L21 | brief: "scaled to 1,000 small nodes" | known-issues.md: "This engine has not run on 1,000 nodes"; scaling.md: "Beyond 250 workers no run has held" | Open. It needs a faster engine. |
| L22 | contract: "any one copy can be lost" | known-issues.md: with three copies or fewer, "Writes stop" if its snapshot moves to small log disks; in a giant's window "some are refused" | Fixed, for [writes](../journal/bugs/copy_on_a_log_node_stops_writes.md) and for [repeated reads](../journal/bugs/giant_window_makes_reads_fail.md). Reads beyond what the copies can answer are still refused. |
| L23 | contract: `Overloaded` is "certainly not applied, by any attempt" | http.md: a 429 "assumes that" an unanswered attempt "will not arrive later" | [Cannot be kept](../journal/bugs/http_write_is_applied_after_overloaded.md#what-no-server-can-close) for an HTTP request that the network still holds, as long as a refused pair may be tried again: the two are the same bytes. It is kept for all others. |
| L24 | brief: "A client never sees that position go backwards" | http.md: without `seen`, only "at one gateway until that restarts" | Kept as the contract defines a client: one `connect`, or whoever passes its token on. An HTTP request without `seen` is a new client. Order among all such requests is not impossible, but every gateway would have to agree with the others on each read. |
| L25 | contract: "No read ever has one model's weights on another's embedding table" | resizing.md: a row written during a rollout "reaches both models", which may "have already taken over" | [Narrowed](../journal/bugs/known_k06_new_weights_meet_old_rows.md): a writer that starts after the rollout, or names the new tables, is still believed. |
| L26 | contract: "A removal that finds nothing is counted" | operations.md: a replay counts again, and one just before its vertex's removal "may not count" | [Open](../journal/bugs/missed_removal_is_not_counted.md). |
| L27 | contract: `edges` gives "each stored copy", up to `limit` | time.md: "up to 32 MiB"; http.md: "Up to 10,000" | [Open](../journal/bugs/edges_cannot_list_all_of_a_giant.md). |
| L28 | contract: `replay`'s queries come "in any order", and each sees the earlier events | time.md: "a query before a manual clock would start is refused" | Cannot be kept together with the contract's other words. `replay` gives a cluster's bits, a manual clock starts at the loaded graph's latest time, and it never goes back. So no cluster has the clock of such a query. |
| L29 | contract: "`up` chooses what is best" | running.md: a bare `up` is "a trial", so "give `--workers 1` before you measure speed" | Kept, by our reading: the contract speaks of workers and cores, which a bare `up` chooses as any other does. Three programs of each log node [share a process](../journal/fitting-in.md#fewer-processes) there, at a cost in speed that has not been measured. |
| L30 | contract: the promises "rest on three assumptions" | guarantees.md adds: `fsync` works, log nodes share no disk, clocks run within 1%, TCP keeps small messages, something restarts nodes, no admin is hostile | [Reads now have checksums](../journal/bugs/damaged_answer_to_a_read_is_believed.md). No design removes the others. A disk that lies, or that all share, can lose every copy at once. A clock of unknown speed cannot time 2 s. A dead node cannot start itself, and an admin may remove any vertex. |
| L31 | contract: without `keep`, edges "cost no more than before" | performance.md: a window takes 47 ms against 0.3.0's 37; CHANGELOG.md: a worker "is full a little sooner" | Open. It needs a faster engine. |
| L32 | brief: "within 1e-5" | contract and models.md: 1e-5 * max(1, m / 8); models.md also excepts rows that cancel to 1e-10 | Open. |
| L33 | brief: while healthy, reads reflect all updates of 2 s ago | rows may be marked by mass expiry (time.md), a dump or `ingest` (data.md), or reads alone (client.md) | Open. It needs a faster engine. |
| L34 | contract: "A lagging partition holds up only reads of its own vertices" | client.md: through a relay, its "whole stretch of partitions may be refused"; guarantees.md: `connect` waits for every linked worker | [Open for relays](../journal/bugs/busy_worker_gets_its_relays_stretch_refused.md). `connect` is no read, and waits for at most 2 s. |
| L35 | contract: a manual clock "starts at the loaded graph's latest time" | time.md: a restored one starts at "the backup's, even if some of its edges are later" | Cannot be kept for a backup together with P98, that a restore gives the same graph. One edge that was ahead of the clock would move it, and expire others. It is kept for any other graph. |

## Where the documents of 0.4.0 contradicted each other

| id | one says | the other says | since 0.4.0 |
|---|---|---|---|
| C1 | running.md: "Only the path of `--graph` is compared" | data.md and CHANGELOG.md: `up --graph` is refused if the files have changed | Mended. |
| C2 | running.md: healthy means "every snapshot has all three copies" | snapshots.md: "only two" for over 4 GiB on one machine | Mended. |
| C3 | kubernetes.md: a gateway is ready when "it has just answered a read" | operations.md: "if the log or a read" has answered | Mended. |
| C4 | guarantees.md: one machine's clock is moved, clients see "Nothing" | time.md: after a plain `up`, "edges expire for good" | [On one machine a leap now holds the clock](../journal/a-leap-of-the-only-clock.md). |
| C5 | operations.md: reads are format `GTr3` | CHANGELOG.md: format 4 | Mended. |
| C6 | operations.md: going back by a backup, "writers' sequences start afresh" | snapshots.md and CHANGELOG.md: from 0.2.0 on, a restore keeps them | Mended. |
| C7 | data.md: a dump "marks no read" | data.md, next paragraph: it "can mark reads" | Mended. |
| C8 | security.md: "Every port needs a token", but for health checks | connectors.md: `--metrics` serves "without authentication" | That port needs a token now. |
| C9 | scaling.md: `plan` gives four copies of 32 cores for 1.5M updates a second; README.md: one machine "takes 750,000" | performance.md: such a copy "does not hold, even at half of its rates", and did not catch up at 1.3M | Mended. |
| C10 | guarantees.md: a lost leader costs "about a second", and a bad node "under 4 s at worst" | benchmark.md: a lost `order-leader` holds at 10 s | Mended: the benchmark's limit is 4 s. |
| C11 | client.md: repeat "within the hour, however many have followed it" | client.md: only "the last 8,192 are remembered"; operations.md: fewer at 12M runs, and automatic writers "expire early" | Mended: client.md names the limits, and P189 is withdrawn in part. |
| C12 | security.md: a stranger can only "slow a cluster down" | deployment.md: a flood "can stop the log, even without a token" | Mended: only a process on a log node's own machine still can, and security.md names [that open bug](../journal/bugs/strangers_exhaust_the_log_servers.md). |
| C13 | connectors.md and time.md: a record over a day ahead is a bad record, and is not applied | known-issues.md: it "may be applied after all" | [Fixed](../journal/bugs/known_k42_dead_letter_is_applied_after_all.md), except [after a restore](../journal/bugs/restore_applies_a_dead_letter_after_all.md). |
| C14 | known-issues.md: "None of the open bugs gives a wrong answer" | guarantees.md: they break promise "3, exact"; its tied election is not in known-issues.md | Mended: only [the README](../README.md#known-issues) lists the open bugs. |
| C15 | guarantees.md: with several replicas "None fails or is marked"; deployment.md: a copy is "lost unseen" | CHANGELOG.md and known-issues.md: L17 and L22 | guarantees.md names what is left of L16 and L17. The promise stands. |
| C16 | guarantees.md: `connect` waits "as long as they lag" | CHANGELOG.md, 0.2.0: "up to 2 s" | Mended. |
| C17 | `writers forget --help`: `--erase` will "Leave no trace" | operations.md: a Kafka partition "keeps a trace even with `--erase`" | Mended. |
| C18 | operations.md: "Everything" that can grow is listed there | it lacks the 1,000 sources and the dead letters (connectors.md), Debezium's state (kafka.md) and `assuming`'s 256 MiB (time.md) | Mended. |
| C19 | `dump --help`: `--timeout` is the wait "for any one worker"; running.md: for `up`, "for each wait" | data.md and CHANGELOG.md: it counts only time without progress | Mended. |
| C20 | guarantees.md, models.md, scaling.md, security.md and soak.md: "not yet on 0.3.0", or the like | CHANGELOG.md: the release is 0.4.0 | Mended. |

## Earlier wordings

These rows were worded otherwise before the list was made again at 0.4.0. They record what the changelog has changed or withdrawn. Whatever else an earlier wording promises still stands.

| id | earlier wording |
|---|---|
| P5 | A change on a vertex with very many followers (25M in the brief), or on a handful of them, does not push anyone else past 2 s. |
| P14 | A pair too old to recognise (beyond the last 8,192, or 64 after an idle hour, or an expired automatic session) raises `InvalidInput` and is never applied again, unless an admin has erased the writer. |
| P22 | Sums are exact for features at the limit and up to 2^32 edges at a vertex; an embedding too large for float32 is served as infinity. **Changed in 0.2.0:** it was clamped. |
| P30 | The mark does not rely on synchronised clocks, and moving a clock has no effect. |
| P38 | A write is held at most 2 s for lag or room, or 5 s in the client's queue, before `Overloaded`; writers are held back at 2.5 s of lag. **Changed in 0.3.0:** a giant batch may wait until its timeout, and the lag may be 4 s while writes are paced, or 6 s just after a giant batch. |
| P45 | When a worker of the only replica dies, writes go on (up to 128 MiB of backlog for each core), other vertices stay readable, and it restarts or a spare takes over after 4 s. **Changed in 0.3.0:** or up to 4 bytes for each edge, if that is more. |
| P46 | A restarted worker is fresh within 10 s, or 30 s with an empty disk. |
| P49 | With two replicas, one worker's fault fails no read and marks no row: reads move to the other replica. **Withdrawn in 0.4.0:** that they never wait for it. |
| P65 | On an existing folder, `up` starts whatever is not running and loses nothing, even if every process was killed; an option that differs is refused. |
| P66 | A bare `up` (14 processes) keeps every promise. |
| P67 | `status` says healthy only if every stream and snapshot has three verified copies, a sequencer is active and every partition is fresh; once `log_has_copies` is true, another log node may fail. **Changed in 0.3.0:** snapshots of over 4 GiB on one machine have two copies. |
| P71 | `ready` fails until that node has caught up; `/readyz` says `up` only if a read was just answered. **Changed in 0.3.0:** or if the log has just answered. |
| P74 | On Ray, lost workers are replaced after 10 s plus the time to start one (**changed in 0.2.0,** from 10 to 20 s), replicas share no machine, and the cluster serves without the head or the placer. |
| P75 | With snapshots in S3, batches are still applied once and in order, and reads are exact, and fresh or marked. **Withdrawn in 0.2.0** for your own NATS servers: see P129. |
| P88 | `ingest --follow` applies each Kafka record or PostgreSQL change exactly once, whichever process is killed or paused, and however long the cluster is away. **Changed in 0.2.0** for Debezium: see P140. |
| P100 | Mixing releases causes errors or an outage, and no wrong answer: every unknown format is refused, naming both. **Withdrawn in 0.2.0:** that `down` stops a running cluster of `86ecb11`, and that clients from before `32cb6ec` go on reading. |
| P102 | All six promises hold for every model that exports; any other is refused with `InvalidInput`, never with a crash or a file that computes something else. **Changed in 0.3.0:** the two kinds of model that broke this are refused. |
| P103 | The listed convolutions, attention, aggregators, row functions, link predictors and embedding tables export, in any order and width, up to 16 rounds. |
| P120 | At 95% of a worker's memory limit, reserve included, writes that grow the graph get `Overloaded`, while removals, reads and `resize` go on; what was admitted survives its dearest window, a snapshot, a dump and a restart. **Changed in 0.3.0:** a whole copy may answer no reads in that window (P166). |
| P122 | The log holds at most 16 GiB that no snapshot covers, and keeps 96 MiB plus twice the largest snapshot free; beyond either, writes get `Overloaded` with the reason. **Changed in 0.3.0:** only the disks limit the log (P157), and a snapshot that has claimed its room is not counted again. |
| P123 | At 100,000 named writers a new name gets `Overloaded`, and known names go on; automatic sessions are bounded at 100,000 and renew themselves. |
| P124 | Connections with a token (4,096), unread answers, a client's writes in flight (256 MiB), a gateway's large bodies (8) and the sequencer's queue (20,000) are bounded, with the documented refusal. |
| P125 | Snapshots, broken uploads, `output.log` (32 MiB), unfinished dumps, registry keys, model files and compiled kernels do not accumulate. **Changed in 0.3.0:** a broken upload of 8 MiB or more stays for up to 15 minutes, and not 10 s. |
| P126 | Over an hour of faults no program's memory, descriptors or threads, and no node's disk, grows over 10% beyond what the graph explains. |
| P131 | No read has one model's weights on another's embedding table. `rollout --graph` switches both at once, whatever fails meanwhile, and changes only the tables' columns. Rows that a program writes itself are taken as written. |
| P134 | A restored cluster is a new one: a fleet needs a new token, an old `seen` token is refused, and no process talks to another cluster's log. **Withdrawn in 0.2.0:** that clients join the later cluster. |
| P135 | A snapshot's graph and its own bytes are checked before it is saved. **Changed in 0.3.0:** before it counts, since it is sent as it is made. |
| P139 | A new source of edges applies nothing until its mapping names every other. A client cannot write under a connector's or `ingest`'s name. **Withdrawn in 0.2.0:** that a table or topic is recognised under another name. |
| P140 | Through Debezium the graph equals the last record of each key, or the connector stops and says why. **Withdrawn in 0.2.0:** that its repeats never show, and that a connector of its edges keeps nothing on its disk. |
| P141 | No Kafka record is skipped unless `accept_loss` names its offset. A new group neither loses nor doubles, and a changed mapping is refused. **Withdrawn in 0.2.0:** that a changed mapping applies to later records. |
| P142 | Only code with one path in eval mode exports. What is served is what calling the model returns, or the embeddings whose pairs it scores. **Withdrawn in 0.2.0:** that export tries both sides of a branch, a caught error and random draws. **Changed in 0.3.0:** the path and the constants must also be the same with an `adj_t`, and in the model's real dtype. |
| P166 | A whole copy with no room for a window's old rows answers no reads while it computes everything afresh. No answer is wrong, and no write is lost. **Changed in 0.4.0:** a sharded worker too may answer none in such a window. |
| P167 | A snapshot is exact at the position where its save ends. A save takes about 30 ms after each window, or a tenth of its time, and slow storage never slows the windows. |
