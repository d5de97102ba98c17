# Fixing 0.8.0: costs, checks and leads

[The index of bugs](bugs/README.md) has each fix. This is what belongs to no single one. All testers and readers were models. Where a part has two headings, the later corrects the earlier.

## What the fixes cost

`graphtide-lab bench steady --rate 700k --seconds 30`, by turns, on an AMD EPYC of 32 cores. `ddf0bdc3` has the engine, log and client of 0.9.0, so this compares all four releases of fixes with 0.4.0. No row was wrong in any run.
**The host took CPU from the last three runs,** so only one run of the new code can be compared. It is no slower than 0.4.0's two.

| in order | commit | waited for the host, s | the worker's cores | acknowledgement, p99, ms | send to visible, p99, ms | read, p99, ms | holds |
|---|---|---|---|---|---|---|---|
| 1 | `cd57590f` | 0.5 | 5.23 | 125 | 831 | 9.8 | yes |
| 2 | `ddf0bdc3` | 0.2 | 4.90 | 110 | 709 | 9.3 | yes |
| 3 | `cd57590f` | 0.3 | 4.95 | 112 | 709 | 9.2 | yes |
| 4 | `ddf0bdc3` | 84 | 5.42 | 146 | 1,274 | 19.1 | yes |
| 5 | `cd57590f` | 548 | 3.61 | 2,911 | 8,610 | 153 | no |
| 6 | `ddf0bdc3` | 182 | 5.15 | 176 | 1,571 | 33.7 | no, by its reads |

That rig is on `127.0.0.1`. So it shows neither 0.8.0's forwarder nor the new TLS between log nodes, and nobody has measured those at the rated load.

**The log and gateways**

- A cluster without TLS that is not at `127.0.0.1` now encrypts between its log nodes. Not measured at the rated load.
- The active sequencer receives each cut once more.
- A log node holds admins up to 65% of its limit on descriptors, where it held 72% and was then closed to all. Beyond that their connections are dropped and made again. With 400 admins and 512 descriptors, 398 were served if 13 came a second (0.8.0: 366), and 299 if 40 did. A connected writer's slowest write took 0.73 s (0.8.0: 0.26 s).
- Each question is 8 bytes longer.

**Connectors**

- While updates without old rows keep coming in a table of edges, a connector with `--dead-letter` keeps comparing the tables, and lags. It stops if such a commit waits for it as a synchronous standby.
- If the model has times, a PostgreSQL connector reads its dead-letter file at each connection.
- While `SLOT_held` lists any row, each inserted row takes one to three more digests. A plain topic with several entries parses its times twice. Neither was measured.
- `SLOT_held` has two new kinds of entry, which 0.8.0 does not know.

**Connectors, after their tester**

- By the tester: with 500,000 rows and two harmless updates without old rows a second, an insert took 2.1 to 3.1 s to show, against 0.2 to 0.9 s on 0.8.0 (five samples each, shared cores).

**Files**

- More refusals of ambiguous text files, as the changelog says. 140 variants of four sample files (CSV with and without a header, SNAP, JSON lines) gave the same results as in 0.8.0.
- A file that ends in `clear_edges` without a line end takes one more batch and one lookup.
- Each listing of a graph reads the first 64 KiB of its text files of edges, and the first batch of Parquet files with equally many rows. Not timed.
- `test_repeats_are_applied_if_only_vertices_were_loaded` starts a cluster again.

**Files, after their tester**

- `ingest` reads the rows before a file's first edge once more, or twice more for Parquet, unless it is a table without `dst`. So JSON lines that add no edge are read once more in full. Not timed.
- A file whose first edge comes after 1,000 rows takes one or two more of the cluster's names.

- 99 variants of three sample files gave the same results before and after these fixes.

**Rollouts and models**

- A model's file has 16 more bytes for each category that is not stored. The topology has one more field (log format 14).
- `rollout --graph` reads the folder's vertices once more. Not timed. Its repeat needs the folder.
- More rollouts of models with such categories need `--unchecked`: see the changelog.
- If a failed rollout is never repeated, the next one with the same model and rows only ends it, and says so.
- `rotate-tokens` joins Ray twice more, and needs all of the cluster's machines.
- tests/cluster/test_table_writers.py has a second cluster: 48 s more on three shared cores.

**Rollouts, after their tester**

- A model with a table has another name than 0.8.0's export of it, unless only a stored `x` chooses the rows.
- With old files, `rollout --graph` hashes two rows for each vertex and table, and keeps 24 bytes for each pair. Not timed.

## The final check

It was made at `f30b7ca1`. Two small fixes followed, to the first line of `status` and to comments above edge lists. Their scripts, and the twelve of files, were run again and pass. The rule for comments was then narrowed once more, with only the suite to check it.

| | |
|---|---|
| [The record](runs/promises-of-0.9.0.md) | 46 faults and commands, 46,319 batches and 2,827,959 rows. None was lost, doubled or wrong. With [the checks of 0.8.0](runs/promises-of-0.8.0.md), 116 of the 268 promises were touched, many only in part. |
| [The soak](runs/soaks.md#whole-copies) | Two whole copies held for 30 minutes and 30 faults, at a small size. The stores' memory grew, within the soak's rule. |
| The 77 reproductions of 0.4.0's bugs | All pass. Eight of the connectors' scripts need the `[debezium]` section that the changelog asks for, and were run with it. A reader found that each can still fail, though six accept any stop after their control. K7's script was run as it is. With the section it reproduces, since the mapping then states what its records contradict. The five of the record ran on `ddf0bdc3`, which has the same core. |
| Old clusters and backups | Twelve releases, with log formats 1, 2 and 4 to 13, each made a cluster and a backup, with the types, times and connectors that it has. None of 486,200 rows was wrong. Two cases first stopped, since the changelog named the wrong commit for backups that need `--unchecked`. It is mended. Debezium, real clocks and old fleets were not covered. |
| The README in a fresh clone | `make demo` ended with every answer right, in 137 s on four cores. `make test` runs the README's examples. |

## Changed fault tests

The tester of each part's fixes read its changed tests. No limit, timing or seed was loosened.

| part | verdict |
|---|---|
| the log and gateways | As strict, or stricter, with one exception. **The test of a crowd of admins wants 128 served, where the expected failure wanted 204.** It now has to pass, under a real limit, and none of it covers admins at another address. |
| connectors | As strict, or stricter. The test of a forgotten partition no longer reached its stale offset. It now commits a real earlier bookmark. |
| files | **One passing case had been dropped, and two expected failures had been turned into tests of the refusal.** All three are expected failures again, and in the README. |
| rollouts | As strict, or stricter, with two exceptions. A file of 0.7.0 that had to roll out must now be refused, as the changelog says. An expected failure that wanted a written category's new row was replaced by a test that wants a refusal. |
| all changes "after their tester" | No limit, timing or seed changed. Two passing tests became expected failures when their fixes were undone. `ann`, `bob` and `carol` above a chance sum passed in 0.8.0, and is now an expected failure. The tests that came with the very last two fixes are only additions. |

A reader of 0.8.0's last changes had found six tests weaker in part. Those of an uninterrupted rollout, Ray's 20 s, split vertices and `ingest` are restored. `test_shutdown.py` keeps its lease of 15 s, and now asserts the wait.
`test_outage_room.py` still passes on an easier workload than at first, whose worst case is K27's expected failure.

This is what their authors changed.

**The log and gateways**

| test | change |
|---|---|
| `test_nearly_as_many_admins_get_in_as_a_process_has_descriptors` | Replaced by `test_more_admins_than_a_node_has_descriptors_for_shut_out_no_reader_or_writer`. The old expected failure lowered limits after the bounds were set. The new one starts a node under the limit. It asks for 50% of the limit in admins, not 80%, and then for readers and writers to get in beside 100%. |
| `test_a_crash_loop_is_named_and_stops_growth_but_not_removals` | Stricter: all sequencers are killed before the third restart. |
| `test_room.py`, crash loops | The helper restarts exactly as often as it is told, and shows the sequencer only the last. Same assertions, and more. |
| `test_a_keeper_that_an_operator_gave_up_lets_no_old_disk_vote_when_it_wakes` | The lease stays 15 s, since 315 s does not fit in the test's 80 s. It now asserts that the trusted start outwaits the lease, so a slow run cannot pass by time alone. A new unit test checks the starting node's own clock with 300 s. |
| `test_a_lost_worker_is_replaced_within_20_s` | The clock starts before the first SIGSTOP, not after the kill has ended. |
| `test_vertices_leave_both_replicas_and_the_snapshots_keep_their_edges` | Two split vertices that are not leaving are removed again, each with new edges in the same batch, among random writes and before the audit and the kill. |
| `test_a_reader_gets_past_batches_that_no_copy_has` | `strict=True`. It first waits until no copy's files have the batches. |

**Connectors**

- `test_a_row_whose_update_lacked_its_old_row_takes_no_other_rows_edge` was an expected failure that wanted the connector to go on. It now requires a stop with the graph unchanged, for a running and a restarted connector.
- `test_a_row_is_deleted_though_its_updates_lacked_their_old_rows` now accepts the difference at the one update that changes an edge. Its assertions about the later deletes are the same.
- `test_a_row_that_outlives_its_vertex_takes_no_other_rows_edge` has a second case with a long backlog, since the short one no longer needs a survey.

**Connectors, after their tester**

- `test_an_orphan_stays_one_in_another_partition_and_its_replacement_is_none` tested the fix that was undone. It is now `test_a_row_that_replaces_an_orphan_gets_its_edge` and the expected failure `test_an_orphan_stays_one_in_another_partition`, which also replaces `test_an_orphan_without_an_id_is_known_in_another_partition`.

**Files**

- `test_repeats_are_applied_if_only_vertices_were_loaded`: the real load is restored, word for word.
- `test_a_later_bad_row_does_not_stand_in_for_a_deleted_one` (PostgreSQL) is restored word for word, beside the test that replaced it.
- `test_a_connectors_rows_are_not_doubled`: also requires the warning. Its lost case is the expected failure `test_nor_does_a_write_token_double_them`.
- `test_half_a_clearing_takes_no_other_edges` now passes. `test_half_an_id_removes_no_other_vertex` is the expected failure for what is left.
- `test_small_ids_may_be_the_sums_of_those_above` no longer has `carol,3,5`, which is refused as in 0.7.0.
- The expected failures `test_a_comment_of_two_names_in_order_stops_no_list` and `test_an_unnamed_index_of_large_numbers_has_ids` are replaced by tests of the refusal and its remedy.

**Rollouts and models**

- tests/cluster/test_table_writers.py: the class runs twice, with the uninterrupted rollout of `a28b2471` and the interrupted one. The latter now has a bare `replace` before its last repeat. Both also assert that the old replicas are gone.
- tests/cluster/test_overtaking.py: one test calls `_require_first` in place of `_left_of`, with the same cases.
- tests/pyg/test_integer_features.py: the expected failure is replaced by `test_so_it_does_if_the_same_vertices_still_share_rows`, which wants a refusal, and the right rows from a folder that has the written categories. Old files are now refused, in a test of their own.
- tests/log/test_upgrading.py: the restored case passes, and the expected failure is now the graph with an `edge_type`.

## What we got wrong

- Again fixes brought faults of their own, and again mostly where a rule guesses: a move between partitions, a copy of a file, and prose in a comment. Two fixes were undone, for [sessions after a restore](bugs/restored_cluster_refuses_sessions_begun_after_its_backup.md) and [moved orphans](bugs/postgres_new_row_is_taken_for_a_moved_orphan.md).
- A run of the whole suite on `ec24e35a`, beside eight other jobs at a load average of up to 290, was stopped at 8% because it starved them. `test_status_lists_every_process` had failed by then, since `status` found log-2 slower than the others. It is not counted as a pass.
- A first soak was spoilt by updating its checkout while it ran, so that a restarted node had another format.

## Leads

**From the testers**

- Reads with `assuming` on typed whole copies, on 3 cores: at least 77 timed out, against 355 that were answered. The tester of 0.7.0 saw the same. It was not tried on free cores.
- 11 writes overran their timeouts by over 1.5 s on overloaded cores (P37).
- Without TLS, the rows that workers exchange and writes to the registry were not damaged on their way. The exchange's links show no checksum. Altered features between workers were never served or saved.
- A crowd of admins at a worker's own address still gets that worker's links to a proxy dropped. It was back in 8 s.
- The tests' Kafka broker hides committed records after an aborted transaction, with no Graphtide involved. So live aborts cannot be checked, and there was no real broker.
- Above a plain folder, `op=u/`, `operation=3/` and `follow_deleted=true/` are added, as the manual says. `replay --events` with a copy of a file applies both. A plain JSON record that leaves out its time field is a bad record.
- A restored backup of `86ecb11` whose model had no example does not find reversed removals. That agrees with the manual, and not with the changelog of 0.2.0.
- One `up` after a killed rollout took 34 s, and several minutes on crowded cores. Whether that is only load is not known.
- If the second check of `rotate-tokens` on Ray fails, the cluster is left stopped, and the message does not say so. By reading.

**The manual**

- It was checked against the code. Connectors, Ray, S3 and the log's faults were compared only with constants, messages and headers of modules.
- Seven promises of 0.4.0's manual had been narrowed by 0.6.0 with no word in the changelog, which now lists them as withdrawn in part. The verdicts on L10, L12, L23, L28, L29 and L35 are arguments, and not runs.

**The log and gateways**

- The warning of five deaths in ten minutes still begins anew with each sequencer.
- Without TLS, an admin's write to the registry has no check on its way to its own server. guarantees.md assumes TCP there.
- missed_removal_is_not_counted has a second cause: the router drops such records within a batch. Cutting the window took 11.8 s in place of 5 ms, and counted nothing more.
- The cause of the crash-loop test's rare failure is inferred: an injected failover fails it in the same way on 0.8.0, but the failed run's logs are gone.
- With TLS routes, only these fault tests on real nodes were rerun: `test_forwarder.py`, `test_hostile_guests.py`, `test_fleet.py`, `test_encryption.py`, Ray's test of 20 s and `test_real_nodes_give_up_leading_and_are_named`. The stragglers' sandboxed tests were not.
- Not seen failing without the fix: `test_a_gateways_questions_say_which_address_they_are_for`, and the new cases in `test_room.py`. The restored session's fix was tested on the sequencer's logic alone, and a relay's origins have no test.

**Connectors**

- By reading: after a restore, a PostgreSQL or Debezium row with two times that were too far ahead has only the letter's time refused again. Its other edge is added, as the table has it.
- A PostgreSQL `ignore` that is taken back: ruled out on a real server. The graph still equals the table, and a marked row stops the connector at its next update.
- A listed row that is deleted without its old row, by reading: for an orphan, later rows are twins and unharmed. One that was too far ahead still stays listed.
- Rows of another slot or topic, or of a vertex that a client removes, are still not listed when they outlive it. Not run.
- Debezium's lost state could try the dead-letter file's offsets as one more guess. Not tried.

**Connectors, after their tester**

- By reading: an update without its old row in a table of vertices alone also spoils the sums, so a later harmless one in a table of edges stops the connector. Not run.

**Files**

- Totals under 40 are still an edge if no unused first column labels them, as the manual says.
- An undirected edge that is put back after half a removal has the half line's order of ends, which may not be the order in which it was written.
- By reading: a copy of JSON lines is not known if the original had blank lines, and the copy has other ones and has also grown past it.

**Files, after their tester**

All by reading.
- If a file's first edge comes after 1,000 rows and a bad row soon follows it, a shorter copy is not known until the original is mended and ingested. 0.8.0 did not know it either.
- A shorter daily file with the same vertices and the same first edge is still refused, if it differs only in its last seventh. So is one whose edges begin within 1,000 rows and all lie in its last seventh, as in 0.8.0.
- Any two single letters in alphabetical order pass for source and target, even `# d s`.

**Rollouts and models**

- The script earlier_rollout_undoes_a_later_rollback.py still said REPRODUCED once after the fix, with two other jobs on its cores, and passed alone. It pauses the command after a fixed 4.5 s, perhaps before that had read the topology. The tester of the fix confirmed that such a pause gives that result, and that one at the intended step does not.
- One integer that differs at every vertex of the example counts as an id, so a row written there is replaced, as the manual says. If both models' files are from 0.8.0 or earlier, a category beside `x` is not compared, nor is one in a backup whose model is from 0.7.0 or earlier.
- On Ray, a worker that was cut off and replaced before `rotate-tokens` keeps the old tokens until Ray reaches its machine. By reading.

**Rollouts, after their tester**

- By reading: if ids share a row in both trainings, they count as categories, so a vertex that moves from the unknown row to its own needs `--unchecked`.
- By reading: if ids share a row only in the new training and the serving file is from 0.8.0, the rollout is still refused. Exporting again now helps, as the message says.
