# Fixing 0.6.0: costs, checks and leads

[The index of bugs](bugs/README.md) has each fix. This is what belongs to no single one. All testers and readers were models.

## What the fixes cost

`graphtide-lab bench steady --rate 700k --seconds 30`, by turns, on an idle AMD EPYC of 32 cores. All six runs held, with no wrong row.

| | `161f4f5b` | `a1cc28f2` |
|---|---|---|
| CPU of the whole run, s | 748, 705, 672 | 716, 726, 683 |
| acknowledgement, p99, ms | 137, 124, 115 | 132, 140, 131 |
| read, p99, ms | 11.1, 11.1, 11.1 | 10.7, 12.6, 12.9 |
| peak MiB for a share | 232, 227, 225 | 227, 225, 224 |

The ranges overlap. That commit has the rejected forwarder, and lacks the later fixes to damaged copies, pacing and split vertices. So the release itself has not been timed.

**Elections and restarts**

- A log node takes about 0.4 s longer to stop, and at most 2 s.
- If only the sequencer's process hangs just after a slow spell, writes wait about three of the recent gaps between cuts, and at most 16 s.
- A third call to an election comes after 3.6 s, and not 3. If two log nodes pause together for over a second, an election follows.
- A new key of the registry, and a list of its entries, take two more requests. They and reads of absent keys wait until a leader that has just started is verified; if it has lost keys while another node is away, until that returns.
- Log nodes' heartbeats have three new fields (peer format 15).
- A log that slows by degrees has a needless takeover each time its gaps have about tripled (reasoned, not measured).

**Damaged copies**

- Each log node reads one registry key for each stream that was trimmed. Log format 12 and peer format 15 each gain a field.
- Two short copies do not serve without the third.

**Overload**

- A first overload's backlog can be a quarter larger, in bytes. With a stuck worker that still reports, small writes are accepted for 60 s more.
- Paced writers stay paced for up to 10 s of an outage. While workers lag by 0.5 s, large writes get four fifths of the room.
- Among over 220 busy writers, an answer slower than 0.125 s makes a stream's next writes wait 0.5 s. In the model, an overloaded log's cuts wait 0.445 s at p99, from 0.38.
- Log format 12: two more numbers in a cut and a checkpoint, and one in an answer.
- An outage that begins in a lull of an overload is not paced, as in 0.6.0.

**Tokens, disks and deleted data**

- Where nodes share a nearly full disk, writes stop sooner by the room that the other stores hold.
- A scraper of a connector sends the read token unencrypted.
- A fleet's restore takes 5 s longer if an old address is silent. A log node's greeting shows any caller a hash of the read token.
- While any vertex is split, worker 0 makes one more pass over its records (not measured). An idle cluster saves one more round of snapshots when a vertex leaves the split list.

**Connectors**

- PostgreSQL: a table `SLOT_held` that stays, a commit for each batch that changes it, and an entry in memory for each held edge. A slot's memo has one more field (log 12).
- A row that may be a default partition's key costs up to three queries for each partition that the connection has seen.
- Debezium: up to one more request a second for each busy partition, and an index of deleted keys. The watch of `delete.retention.ms` uses the wall clock. Speed was not measured.
- `SLOT_held` is also made for a partitioned table of edges. A comparison does not read markers that the role may not.

**Files**

- In a loaded or followed cluster, each new input without `--writer` asks the workers 4 questions if its edges are new, and at most 64, and waits for a fresh copy.
- An unended last line that is a removal, or an edge without a time, takes a batch and a question of its own.
- With `keep` and no times, unused numbers are read too. A Parquet file's first times are read twice. None of this was timed.
- Log format 12: a file's bookmark has `unended_time`, `mends_time`, `finds` and `puts_back`. A backup's list has `loaded`.

## Changed fault tests

| test | judged by the tester of | verdict |
|---|---|---|
| `test_leadership.py`, `test_deposed_leaders.py`, `test_quorum.py`, `test_slow_elections.py`, `test_takeovers.py` | the elections' fixes | As strict, or stricter. |
| `log/test_many_writes.py`, `test_crowds.py`, `test_congestion.py`, `test_intake.py` | the forwarder and pacing | As strict. One new test's failover was moved from 30 to 36 s, and would now pass at 30. |
| `test_trimming.py`, `test_upgraded_tables.py`, `test_copies.py`, `test_capacity.py`, `test_integer_features.py`, `test_spares.py` | the tools' fixes | Sound. |
| 0.6.0's changes to `cluster/test_upgrading.py`, `test_cache.py` and `tests/graph/` | the same | As strict, or stricter. |
| `test_relays.py` | the same | **Weaker on purpose:** a crowd may now go round its relays. |
| `test_rebuild_turns.py` | the same | It had the new rule switched off. That is undone, and it runs on quiet cores. |
| `test_a_lost_worker_is_replaced_within_20_s` | the same | Back as in 0.4.0, after 0.6.0's weaker stand-in. It has since been moved to the quiet stage, which nobody else has judged: at a load average of 400 it took 33.5 s. |
| `test_debezium_histories.py` | the connectors' fixes | It has 0.4.0's excuses again, but **only because its clock stands still.** At 2 s a step, 16 of 300 seeds stop needlessly. None is wrong. |
| `postgres/test_migrations.py`, `test_time_limits.py`, `test_debezium.py`, `test_gaps.py` | the same | One had lost a case, which is restored. Two pass only for a restart that takes no time. |
| `test_ingest.py`, `test_ingest_once.py`, `test_time_columns.py` | the files' fixes | **Two had been weakened, and hid new refusals.** One is restored, and the other case is an expected failure. Two former expected failures pass only with the admin token. |
| `test_full_disks.py` | the fix for damaged copies | As strict. |
| `e2e/test_unsplit.py`, `e2e/test_questions.py` | nobody but their author | Their random streams spare the split vertices that they count. |
| `test_a_connectors_rows_are_not_doubled` | nobody but its author | It no longer expects a write token's refusal, which is undone. |

## The record

On 0.6.0, five runs had 68 faults, 31,468 batches and 1.42M rows, of which none was wrong. They and some directed runs checked 66 of the 268 promises. Two finds with damaged disks broke eight.
Limits on time were hardly judged, since the host took up to 55% of the tester's cores, and the shared disk stalled.

Real clusters of 0.2.0, 0.3.0 and 0.4.0 with connectors, and typed ones of 0.1.0 to 0.3.0, each opened whole under 0.6.0, once. Under 0.7.0 only clusters of 0.4.0 and 0.6.0 were tried, besides the suite's recorded ones.

**Ruled out.**
- One run of `glut+giants+kill_sequencers` had 636,487 rows at one position that the oracle called wrong. Its clients had been killed with batches unanswered. With three of those in the oracle, none is wrong. The 20 later positions were not gone through.
  That run, before the fixes to elections and pacing and with syncs 2.6 s late, also stopped writes for 98 s.
- Edges that went missing after aborted Kafka transactions are the stand-in broker's fault: a plain consumer loses those records too.
- K45 no longer reproduces. K44 and K46 are not ruled out.

## The suite

One run in a fresh clone reached its end, in 22 minutes for the first stage, with 5,854 passes. The other 74 all said "no ports are left". Each process had kept every port that it ever took, 1,028 of the 1,596 blocks in all,
and earlier runs' folders held more. Ports are now given up after each file. The whole suite has not been run since that change.

## What we got wrong

- The fixes' testers made 29 finds, most of them new faults. One dropped a user's table in PostgreSQL. The mends have had no tester of their own.
- Several fixes to files tell things by samples and lists of names, and refuse some ordinary files that 0.6.0 read. They should be made simpler, or undone.
- The suite again ran beside eight other jobs, at a load average of 400. We ended it at a fifth, with one real failure and seven that look like starvation.
- Not seen to fail without their fixes: the new tests of held PostgreSQL rows, of `ingest` on a cluster, of the held room, of the metrics' token, `test_replacements.py`, `test_link_budget.py` and `test_question_links.py`.

## Leads

**Elections and restarts**

- `known_k24` passed only with its folders on a tmpfs (4.8 s; the script itself unchanged). On the shared disk its control failed twice, and it reproduced once beside three other clusters. Rerun it on a quiet machine.
- On slow disks, a batch that was stored just before a new sequencer listens costs about 3 s more: its commit times out, and it is stored again.
- With slow disks, a new client's first write takes 3.5 s, where later ones take 1.2: its first timeouts are too short.
- With syncs of 0.5 s, a stalled server was reported as "lossy network".
- With one log node away and the other two restarted while one lagged, writes waited 12 to 27 s in 5 of 11 rounds on crowded cores, and in 0 of 8 on calm ones. nats-server retried its catch-up every 4 s ("Expected first catchup entry to be a snapshot"). It may explain the 22 s of elections_fail_after_large_packets_return.md.

**Damaged copies**

- By nats-server's source, not reproduced: a short leader that takes a Raft snapshot (its first, or after 8 MB) in the seconds before it knows of its loss still makes an absent sound copy delete those records. So may one whose sound peer is heard by UDP but has no route. Status is then not healthy.
- By reading: `has_all_keys` trusts one peer that is as far, but that peer may have copied the loss.
- Seen once in the script, on overloaded cores: both short copies were found and status was rightly unhealthy, but neither was refilled in over 2 minutes. The first suspect restarted its server at least three times without discarding. Its full logs were not kept. Guess: `Cover` was not complete within `_COVER_PATIENCE_S`; if the other suspect is stuck, `may_step_out` never gives it its turn. Two other runs with a copied loss healed in about 10 s.

**Overload**

- `paced` (seed 504888) kept the limits on time in 11 of 13 faults. The two others waited 4.7 and 6.2 s, with no refusal of the steady writer, while the control's syncs were up to 0.8 s late. It needs a run on a quiet disk.
- A new worker still begins niced, and can starve while it joins on full cores. It has no test.
- A repeat of those two faults of `paced`, beside other clusters, failed too: one write took 6.4 s, and three were refused for room at 47% of a shared limit of 1.2 GiB that was falling.
- `test_a_source_of_edges_is_forgotten_only_by_its_own_name[0]` failed once under heavy load with `NoAnswer` from the sequencer, and passed by itself.
- An outage still keeps the least pace if no light window came since the last stall.
- Under a lasting flood on a small disk, `successor.room` is often not retaken after a save.

**Tokens, disks and deleted data**

- JetStream's erasing delete clears a value from the registry's files at once, and Raft's log dropped it within 200 s (one run). Using it needs a record for each key, and a migration.
- A backup has only its own cluster's addresses, and not those of the clusters that it was restored from.

**Connectors**

- The script `debezium_stops_though_nothing_is_lost` still reproduces by its retention half, after a restart. Its journal file shows that no safe fix exists.
- A PostgreSQL marker that is added with a default, with no rewrite, is seen only at that row's next change or the next comparison. One that a publication's list leaves out is seen at the next connection.
- Where a row cannot be looked for, Debezium's connector now trusts a watch of `delete.retention.ms` with no lapse of 1.5 s. A purge wholly within such a lapse, or within the difference of two connectors' clocks, would go unseen.
- Under `USING INDEX`, a made-up tombstone that has expired leaves no trace. Only `unlogged_deletes = false` rules that out.
- K8 rests on statements in the mapping (`keyed_by_id`, `ids_move_between_topics`, `snapshot.mode`), which nothing checks.
- A row of nulls is still a bad record after a real key, if the partitions' bounds are on an expression or a domain.
- Deleted keys that 0.6.0 kept are never dropped. No test sends the tombstones of the state's copy through a broker.
- No xfail: an upgraded slot whose role lacks CREATE stops at its first held row; a lone tombstone whose real key has a 0 stops Debezium; updates without old rows are still counted if the root table has no primary key.
- Consider undoing the doubtful kind of held row: if an update without its old row left the edge alone, the row's own delete is now refused, where 0.6.0 was right. It helps only if the edge changed to equal another row's.

**Files**

- A spreadsheet's count of days (46053) under a neutral name is still not noticed as a time.
- `ingest` does not compare an input that has a `--writer`, removes something, has one edge, or begins with mostly new rows; nor with clients' edges in a cluster that began empty and has no connector.
- If another writer removes the very edge that half a line took, before the line grows, the edge is put back all the same.
- Above a list with spaces, `# Ziel Quelle` is taken for a title. A file of one row that is converted to another format is applied again.
- A plain Kafka topic's rows are judged one by one (`kafka/unused_times.py`), and still miss a bare number under a neutral name, or a date in another language.

**Tools and reads**

- Each new sequencer begins the wait for a killed command anew. A paused rollout that was given up says "cannot follow the log", and not why.
- A lookup whose index adds a constant for each vertex to `x` is recorded as by `x` alone, so a rollout would give a changed vertex another's row. By the record only.
- A copy's turn to rebuild goes by its dataflow's thread, which may sleep while its helpers work. The fixes to turns, relays and Ray had no tester on a real cluster.
- Newly refused files: a comment `# buyer,listing` or `# row,col`; `# Undirected graph` above `0 1`; a last row that happens to be the sum of the others; a frame's unnamed index of ten-digit ids.
- On crowded cores, creating the log's streams twice took over 90 s, once before the elections changed, and verifying copies once took over 80 s. In about 150 and 24 repeats neither recurred.
