# Fixing 0.7.0: costs, checks and leads

[The index of bugs](bugs/README.md) has each fix. This is what belongs to no single one. All testers and readers were models. Where a part has two headings, the later corrects the earlier.

## What the fixes cost

No benchmark was run on 0.8.0.

**Damaged copies**

- Each start of a log server reads and hashes its log once more (about 570 MB/s in large records, and about 20 µs for each small one).
- A `put` of an existing registry key takes one more request, and the deletion of a prefix up to four. The registry has one more key, `deletion` (log format 13). Heartbeats have two more fields (peer format 16).
- While one log node is away, a short copy that is ahead of the whole one stops its stream, until that node returns or an operator acts.
- With one short disk and a second that is an old copy, entries that only the short one holds can be lost, as was already so with a damaged Raft log.
- The two waits in the changelog.

**Rollouts and folders**

- A rollout hashes two rows for each vertex and category that is not stored, and writes the topology once more. Not timed.
- Log format 13: one more field each in the topology, the description, a loader's bulletin and a backup's list.

**Connectors**

- Log format 13: a slot's memo has `lists_all_held`, and a bookmark may have 278 bytes (was 276).
- An upgraded slot with a `time` reads those tables and the slot once.
- Each lookup of a deleted vertex reads up to 2,000 messages ahead, for up to 0.5 s. A connector that lags more takes a survey.
- With `remove_vertex`: up to two queries for each entry of edges in each transaction that removes vertices, and an entry in `SLOT_held` and in memory for each row that remains.
- Up to three reads of the registry for each batch, if the model has `keep` and an entry without a `time` has an unlimited type.
- Speed was not measured.

**Connectors, after their tester**

- A Kafka connector reads its dead-letter file once for each partition that it opens.
- A lookup of rows that outlive a vertex reads all their readable columns. Each has two entries in `SLOT_held` if it has a primary key. Neither was timed.

**Files**

- Log format 13: a file's bookmark is a MessagePack array with a `trail`. Bookmarks in JSON are still read.
- A new file reads the bookmarks of all files that share its first 2 updates (was 16). `replay` hashes undirected edges once more. Neither was timed.
- As in 0.6.0, totals under 40 with an unknown label pass again.

**Files, after their tester**

- As in 0.7.0, `op=u/` or `user_deleted=true/` above a plain folder is passed over.

**Ports, IPv6 and Ray**

- Unless a cluster is on `127.0.0.1`, one thread of each log node forwards what workers and other servers exchange with its server. With three log nodes on one core and the log in memory, a small write's median went from 0.9 to 3.1 ms (1.2 to 2.4 ms with TLS), and CPU for each MB from 57 to 83 ms (62 to 71 ms). Each is one run. It has not been measured at the rated load, and the standard rig on `127.0.0.1` does not show it.
- A log server whose parent process hangs is cut off from other machines.
- On Ray, `up` and `down` each start one short-lived process on every machine. The placer calls the head every 10 s.

**Workers and stores**

- A worker that waits for its replica's turn holds up its peers, whose rows go stale.
- A worker starts 0.1 s later. In an outage the sequencer sorts each batch's ids.
- Formats (log 13, peer 16): workers' reports have two more numbers.

**Earlier leads**

- The active sequencer makes three more small requests every 15 s.
- One connection may have about 32 MiB of questions open, where it had 64.
- `graphtide compile` compiles replay's kernels on one core, after the others.

**Small mends**

- A log node that starts without `trust-this-disk` during the 315 s wait deletes the file. If it then asks for the file for another reason, create it again.

## Changed fault tests

The tester of each part's fixes read its changed tests.

| part | verdict |
|---|---|
| damaged copies | As strict, or stricter. One new expected failure accepted any timeout. |
| ports, IPv6 and Ray | As strict, or stricter. Tests on `127.0.0.1` miss the forwarder. `test_lost_head.py` would pass without the placer's joining a new Ray. |
| workers and stores | **The test of held room had been weakened,** and hid an outage. That of K27 is narrower, with an expected failure for the rest. The others are as strict. |
| rollouts | As strict. |
| connectors and files | **A test of PostgreSQL's held rows had been deleted,** though its bug was back. It is restored as an expected failure. **One test of `ingest` has a mock in place of a real load,** and the history with only a later bad row was not kept; both are still so. The others are as strict. |
| 0.7.0's changes that nobody had read | `test_questions.py`, `rig.py`, `test_inspection.py` and those of pacing are as strict. `test_unsplit.py` no longer removes a split vertex that stays listed. `test_a_connectors_rows_are_not_doubled` is weaker, as the product is. **Ray's test of 20 s was weaker** on quiet cores. |
| all changes "after their tester", and the small mends | Nobody but their authors. |

This is what their authors changed.

**Damaged copies**

| test | change |
|---|---|
| `test_a_keeper_that_an_operator_gave_up_lets_no_old_disk_vote_when_it_wakes` | No longer expected to fail. Same faults; its nodes get a lease of 15 s in place of 300 s. |
| `test_copies_that_all_lack_a_key_of_the_registry_are_not_verified` | No longer expected to fail. It also checks `status` and the operator's way out. |
| `test_a_disk_full_of_records_that_the_others_have_trimmed_is_refilled` | It trimmed once, and timed out in 2 of 10 loaded runs, in which the sequencer's trim offsets had not yet moved in two shards. It now trims until the shards are small. Same limit and fault; 8 of 8 passed. |

**Rollouts and folders**

- `test_table_writers.py`: its rollout now dies after the handover, and is repeated. A second death, in the last step, was added after its reader had judged it.
- `test_placement.py`: the stand-in for Ray has the new method `sweep`.

**Connectors**

- `test_held_rows.py`: the two tests of doubtful rows are replaced by `test_a_row_is_deleted_though_its_updates_lacked_their_old_rows`. It is NOT as strict in one case, which the undoing gives up: a dead-lettered update that changed the edge to equal another row's, and that nobody applied by hand.
- `test_what_precedes_a_survey_is_not_given_up_for_it` has one more statement, since its delete no longer needs a survey without a later change. Its assertions are the same.
- The expected failures for Debezium's units now assert the stop. The one for times moved to `test_debezium_keys.py`.

**Connectors, after their tester**

- `test_a_row_whose_update_lacked_its_old_row_takes_no_other_rows_edge` is back unchanged, as a strict expected failure.

**Files**

- `test_the_late_request_of_a_killed_process_does_not_stop_its_successor` finds row 20 by decoding the bookmark, and not by its JSON text. The kill comes at the same point.

**Ports, IPv6 and Ray**

- `cluster/ray/test_cluster.py`: killing a "machine" also finds its processes by an environment variable, since nodes are no longer Ray's children. No limit changed. `Ray` has a default patience, without which the lab's `OnRay` could not construct it.
- `cluster/ray/test_lost_head.py`: no longer expected to fail. It waits until Ray has ended instead of 25 s, and adds adoption, `down` and the placer's exit. Its own 60 s timeout is gone, since it now starts two Rays.
- `node/proxy/test_hostile_guests.py`: the sweep and the descriptor test run at both outer and inner ports. The descriptor test's inner case is the expected failure.
- `log/nats/test_holes.py` (the stranger), `test_subscriptions.py`: dial the inner address, so that they still reach the server itself. `test_slow_servers.py` finds the node by port alone.

**Workers and stores**

- tests/log/test_many_writes.py: the failover at 30 s is back in both tests, and passes. 36 s stays as a further case.
- `test_intake.py` is again as in 0.7.0, since [the fix](bugs/refused_writes_fill_the_logs_disks_for_good.md) was undone.
- tests/log/sequencer/test_outage_room.py: the old expected failure asked for 3M worst-case additions, which cannot fit. It now uses the reproduction's batches, and passes. A new expected failure has the remainder.

**Small mends**

- `test_a_lost_worker_is_replaced_within_20_s`: same limit, now with one busy process on each core while it times the replacement. Two runs on eight shared cores took 11.9 and 12.7 s. It was not run against the old placer.
- `test_a_reader_gets_past_batches_that_no_copy_has`: only the reader's timeout is expected. One in the set-up now fails the test.

## The checks

- [The record of 0.7.0](runs/promises-of-0.7.0.md) touched 90 of the 268 promises, many only in part. K44 and K46 did not recur, and are not ruled out.
- On 0.7.0, all 40 scripts of the engine, storage, clients, models, operator, resizing, memory and log passed. On the way to 0.8.0, so did 19 of files and times. Those of the connectors and the record were not run as a set.
- In nine rounds with one damaged log disk, all healed, and writes went on after 8 to 18 s. Nine of kills and stops took no sound copy for damaged. Fleets of 0.4.0 and 0.7.0 were upgraded.
- Behind the forwarders, 4,219 writes went through kills, pauses and cuts of each log node. None failed, and the slowest took 1.44 s. Six refills at 100 Mbit/s took a median of 15 s, and 37 s with 0.7.0.
- The fixes to Debezium, and the checksums of shorter files, were only read by their tester.
- No soak was run.

## What we got wrong

- Again the fixes brought faults of their own, above all where a rule guesses: shared rows as a sign of a category, names in comments, and a row's key as its identity.
- Holding room for a snapshot's growth made plain growth worse, and [was undone](bugs/refused_writes_fill_the_logs_disks_for_good.md).
- Lifting 0.7.0's refusals of files brought two silent misreadings back, until their tester showed it.

## Leads

**From the testers**

- A flood of features took a worker from 379 to 675 MiB, where it stayed (P192). There was no control.
- With two copies, a few reads with timeouts of 0.2 or 1 s failed in every fault's period (P49). Those that were looked at had `assuming`.
- Seven stalls of 1.6 s brought no takeover, and three of 2.7 s did (P182). The metric of missed removals begins at a gateway's first scrape (P130).
- In one of 12 giants' windows, on crowded cores, neither sharded replica answered for 4 s. A pause and a kill in such a window also failed reads.
- On starved cores, writes twice stopped after restarts of log nodes, for 44 s and for over 60. The inventory does not judge a stream's last block.
- By reading: `rotate-tokens` only warns of machines that Ray has left, where nodes with the old token may now go on running. Two pipes of one `ingest` may together list each edge both ways. An empty type of edge in an example is taken for undirected. A PostgreSQL `ignore` can be taken back.
- Not tried from outside: Feast, plain Kafka topics, `writers forget`, and a fleet's rollout of another model.

**Damaged copies**

- Not proven from a node's own files, and left to the comparison with peers: a loss that its Raft snapshot already lacks (from an earlier release, or dropped by a running server just before a crash); and registry keys for up to 3 minutes after an upgrade, or after a snapshot that fell between a deletion and its announcement. By reading, not reproduced.
- `test_a_disk_that_all_three_share_fills_and_nothing_is_lost` timed out once in `until_all_verified`, and its logs were lost with its tmpfs. That did not recur in 23 runs of the same code. One possible cause was then removed, with no test: `raise_terms` emptied a file before writing it.
- If the end of the registry is lost on all three nodes, it never gets a leader, and `trust-this-disk` is not offered. Restore a backup.

**Rollouts and folders**

- A paused rollout that was given up should now say so, and not "cannot follow the log". That has no test. Nor has `ingest --follow` on a restored cluster with replaced tables.
- `dump` replaces whatever file it is told to write. It was left so: unlike `replay`'s, its output cannot be mistaken for an input.
- `unused_integer_column_stops_the_model` was not tried. Of the weakened promises, L29, L30 and L34 were not looked at, and the verdicts on the others are arguments and not runs.

**Connectors**

| lead | verdict |
|---|---|
| Arrow record with no known column; changed key columns with `--dead-letter`; `accept_loss` excusing retention | Fixed earlier. Their tests pass. |
| MySQL's cascade; an expired made-up tombstone; K8's statements | The topic has no trace. The mapping must state them. |
| Unknown keys under `no_data`, after a gap, or in an incremental snapshot | The change of unit is fixed above. |
| A marker that a publication's list leaves out | Ruled out for updates on a real PostgreSQL: with `REPLICA IDENTITY FULL` it refuses every update of that table. A row inserted as marked is applied until the next connection. |
| A marker added with a default | By reading, the graph still equals the table. |
| Updates without old rows counted without a primary key; doubtful rows | Gone with the undoing. |
| A zombie spoils the state's copy; rows of nulls; deleted keys of 0.6.0; 665 rows; `consumer.committed` | By reading, a stop or a wait, and no wrong graph. Not run. |
| Kafka before 3.1 (KIP-534) | NOT ruled out. Kafka's cleaner source confirms that it dates a tombstone by its segment. A row and its tombstone could both go during one catching-up, if the cleaner was over `delete.retention.ms` behind. Not reproduced, for lack of a real broker. |
| A purge within one lapse of the watch, or within two clocks' difference | NOT ruled out, and not tried. |
| 500 edges missing with aborted transactions | Unchecked, for lack of a real broker. |
| New, by reading | Rows of another slot or topic, or of a vertex that a client removes, are not listed when they outlive it. A listed row that is deleted without its old row stays listed. Neither has a test. |

**Connectors, after their tester**

- Wholly equal rows without a key: the first delete counts as the orphan's. 0.7.0 was right in that order and wrong in the other. It has no test of its own.
- Debezium after a restore uses the same new code, but was not run.

**Files**

Verdicts on the earlier ones:
- Fixed now: `# Ziel Quelle` (by adding those two words; other languages are not told).
- Fixed earlier, with tests that pass: `id=#` after a blank line or an empty or `nan` cell; `--ignore` with `f*` or a folder; `0,5` with semicolons; `2026-01-31 12-15`; an edit in the middle of a large file; `loaded.*` after a restore.
- Documented, no bug: `dump` leaves out a vertex with only zeros.
- Reproduced, and ambiguous: a file of one row is applied again after conversion, like any single second copy.
- Reproduced, open: half a removal's edge is put back after another writer's removal.
- By reading only, ambiguous: 46053 under a neutral name; a bare number in one Kafka record; the inputs that `ingest` does not compare, and the long pipe (both K12).
- By reading only, not fixed: a plain Kafka topic misses an unused date in another language.

New:
- `kind=3/` or `dt=2020-01-31/` above a plain folder is still passed over, as documented.
- A shorter file of over 64 rows is still refused if only its last seventh differs. A shorter copy that was edited before that is now applied whole, as a longer edited copy always was.
- A file that 0.7.0 or earlier ingested keeps its alias of 16 rows, and has no trail until it grows.

**Files, after their tester**

- By reading only: as in 0.7.0, `# receiver sender` and `# receiver, sender`, with a space, count as prose, so the first column is `src`.
- Since f274b45b, totals under 40 with an unknown label become an edge. 0.7.0 refused them.

**Ports, IPv6 and Ray**

- The forwarder's throughput with many workers on a fleet. Tests on `127.0.0.1` bypass it; fleet, Ray and namespace tests use it.
- No test of the forwarder over a slow link. Its deadline for a login is the proxy's, 5 s.
- As at every port, a flood from a peer's own address can delay that peer's new connections.
- IPv6 is untried with Ray, separate loaders and names. `--host '[::1]'`, with brackets, is not understood.

**Workers and stores**

- Three workers at 94% of 1,400 MiB, with hidden rows of 1,024: after a giant's window one was at 98% 8 s later, and refused a row of features. Seen once.
- FLAKE, cause unknown: tests/e2e/test_memory.py::test_a_crash_loop_is_named_and_stops_growth_but_not_removals failed once on 4ff55bac (the warning never came in 60 s), with four clusters on four cores and the file split over jobs. It passed alone. Not compared with the old code.
- K27's price of a quarter is an estimate. Nobody has restarted a nearly full worker after a discounted backlog.

**Earlier leads**

1. A session from after a backup: confirmed on the sequencer's logic, open (strict xfail). A needless refusal, never a second application. No fix tried.
2. A new sequencer forgets a crash loop: confirmed likewise, open (strict xfail). Carrying the counts in cuts changes the format, and was not tried. `status` exits with 0 when no sequencer answers: true by reading, and kept, since scripts run it during faults and `amiss` says what is lacking.
3. One caller takes all 64 MiB: fixed, shown only on the desk alone. 29 of 30 `edges` timing out did not recur: on one core, 20 of 30 were answered, one every 1.5 s, and ten met the documented quarter of the time. By reading, `limit_unsent_replies` could still hang up on a slow reader of a much faster worker.
4. Uncommitted records: reproduced on a real cluster (there after 90 s), fixed (gone after 20 s). That measures the shard's records, and not the bytes of its files.
5. `compile`: fixed. From an empty cache, `compile --model` took 43 s on one core, and a replay with removals, `within` and `latest` then compiled nothing.
6. P234 without `keep`: the manual was wrong, since the contract refuses `time=`. Without it, the columns removed the edge on a real cluster.
7. Old keys: still open, with no bound in time. A stand-in value stayed until its block of 4 MiB was full (about six hours when idle, extrapolated from 11 kB a minute). In a block that was mostly live it was still there 300 s after that. Padding the block works only otherwise, and was not adopted.

**Small mends**

- A `trust-this-disk` created on a running node during an outage still holds for its next start, as unused_trust_stays_in_force.md says.
