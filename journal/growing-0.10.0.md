# Growing 0.10.0

## Changed tests

The tests that 0.10.0 changed or deleted since `2a830614` were read by somebody who had changed none of them. Those not named here only follow a new name, signature or message, or gained cases.

| test | verdict |
|---|---|
| `log/sequencer/test_pacing.py`, against `61a93650`: a burst after a pause, and an outage after a pace that was easily kept | As strict. They now drive the real sequencer. |
| The same: a lull, and an outage's 10 s (which also replaces "the pace of busy workers") | Were looser. The first had lost its lower bound of 5 MB/s. The second allowed 0.7 of the workers' rate, and 13 s. **Restored:** 5 to 6 MB/s, and 1 to 1.1 of that rate for at most 11 s. |
| The same: "a first stop hands on twice the workers' rate" | Gone with that rule. A new sequencer must instead keep 0.75 of the best rate, with 99% fresh. |
| From `test_admission.py` at `61a93650`: an even overload, the longest healthy windows, long windows, twice the capacity | As strict, or more. The first two are back with their old bounds and rates, though the second now gives the sequencer 160 cores for its first guess. Long windows must get 0.95 of the load, not 0.5. |
| The same: stuck workers, and a flood on slow ones | Another rule, on purpose. They get at most 4 s of writes or 3 MB, and nothing after 10 s. It was 160 MiB, and a trickle for 63 s. |
| `test_pacing.py`, against `2a830614` | Stricter: no write waits 5 s after an overload (it was 10 s), a low first guess is mended in 5 s (6 s), and refusals must be quick. The model's writers now hold writes as the client does. |
| `node/worker/stragglers`: `test_stalls.py`, and the cases of crawling, twins, a recovery's lack of CPU, `overworked` and shares of time spent waiting. `ray/test_spares.py`: a worker that answers now and then | Removed on purpose: no worker is replaced for being slow. A starved one must now be named and keep its place. With two replicas that must still mark no read, fail none and stop no write for 2 s. |
| `stragglers/scenario.py`: the overload | It now waits for one stale worker, not for `status` to name a stale replica. What it asserts is unchanged. |
| `test_search.py`, `test_watch.py`: `hung` in place of `starved` | As strict. Silent witnesses still keep a hung worker from asking, so the test of a retired replica can still fail. A spare's old fault has its own test, and counts only in large replicas, on purpose. |
| `client/test_slices.py`: sharded replicas through relays | Dropped on purpose, since a relay now has a home replica. Its successor in `test_relays.py` did not have the other replicas ahead. **Restored.** |
| `test_relays.py`: the part of a pause that is passed on. `test_setbacks.py`: the window after a slow one | They follow chosen constants (0.3 for 0.4, and a growth of 1.5), and are still exact. |
| `test_pausing.py`, `test_budget.py` | Stricter (18 ms for 25), and the same bounds as numbers. |
| `dataflow/test_cache.py`: a streamed query | As strict. Eviction is off, so that the cached path is still reached. |
| `test_planted.py`, `pyg/test_serving.py`, `test_families.py` | The same faults, planted in the functions that now do the work. |
| `lab/bench/test_discarding.py` | Changed on purpose: the lab's store gives zeros for a discarded blob, not an error. |
| `e2e/test_whole_copies.py`: a copy that stalls again and again | The naming is gone on purpose. The rest is as strict: the stalls are as long, and there are four, where naming ended the test from the third. |
| `test_disagreement.py`, `test_conventions.py`, `test_capture.py`, `lab/fleet/test_commands.py` | As strict. Only their inputs changed: a subject, a valid manifest, an argument. |
| `client/test_questions.py`, and the fuzzer's oracle for a worker's port | As strict. The fake reply has the new size for `edges`, and the oracle reads the byte that now counts a text's words. |
| `loading/test_loading.py`: builders that ask many loaders | Its mock takes one more argument. Only its changer has looked at this one. |
| `gateway/test_watching.py`: the page's count of edges | It expected 5.x thousand, which the stream passes after about 100 batches. It now compares with the stream's own count. Only its changer has looked at it. |

## Changed tests, since `d4c60629`

Read up to `2e0244a6` by somebody who had changed none of them. Nobody else has read what that reader restored or mended. Again, those not named only follow a name or a signature, or gained cases.

| test | verdict |
|---|---|
| `postgres/test_first_copy.py`: kills and a zombie | Was looser: after a timeout on crowded cores its batches went from 10 rows to 40, so fewer were in flight. **Restored,** and it passed at a load of over 100. |
| `test_mapping.py`: the manual's mappings | Had lost the only typed mapping that must be accepted there. **Restored** as a test of its own. |
| `test_tables.py`, `test_replacements.py`, `test_table_writers.py` | Another rule, on purpose: new rows are taken while old replicas retire. As strict. They name the two refusals that remain, and compare what the old model and the new one are given. |
| `test_building.py`: a second reading that differs | The builder now reads once. Arcs of no graph are still refused, and a file that changes between two reads still fails a load in `test_loading.py`. |
| `test_planted.py`, `test_simulated.py`, `test_messages.py`, `lab/chaos/planted` | The same faults in new structures. A delta is now dropped or doubled through its arc's copies. The seeds are unchanged. |
| `test_wide_sums.py`: `LARGEST_SUM` of 2^34 for 2^40 | As strict. It must still reach the high halves. |
| `test_budget.py` | Stricter: reads keep a third, not a quarter. |
| `e2e/test_returning.py`, marked `alone` after it failed | No limit or workload changed. It passed once more, at a load of over 100. The marks of its failure were put down to elections in the log, which we did not confirm. |
| `candidates/test_full_log.py`, which now shortens and waits out a command's hold | Fair, for a log of 4 MB. No test fills the log within 30 s of a rollout. |

### The lab's verdicts and loads, since `9f430565`

| change | could a run hold, or look faster, where it would not have? |
|---|---|
| Over 16 workers need a snapshot only in a run of 900 s | **Yes.** A published run of 600 s could hold with no snapshot at all, and with two replicas half the workers could lack an audit. **Mended:** it needs the saves of one turn in eight, and every audit. That is still less than "every partition", which a save in 600 s cannot give. Runs under 600 s need no snapshot. |
| `exact`, with a candidate | **Yes.** Before the first rollout, the default's reads could have had the candidate's rows under the candidate's name. **Mended.** `candidate_harms_nothing` is new. It judges lone faults of a candidate, and not a promotion. |
| The large rig's naps, and no lingering | It can look faster, by about 2 ms of read latency by our reading: a nap of 3 ms replaces one of 2 and up to 3 of lingering, which a default client has. Latency still counts from when a call was due, and rates and checks are unchanged. The first line of a run now says so. Writers' naps can only look slower. |
| `--merge-reads` | Yes, since the client does less. It is off by default, and named in the first line and the JSON. Each request shares its call's worst outcome, so no mark or failure is hidden. |
| A fleet's readers nap 3 ms, not 10 | Reads look up to 7 ms faster than in earlier runs, with no change in the servers. |
| The finder of capacities | No. It goes on for longer and keeps the best span, so capacities can only rise, and goodput is harder to reach. Its figures cannot be compared with earlier ones. |
| Giants | Stricter: with two copies no mark is excused, and the chaos writer now changes and removes celebrities. But `second_replica_hides` does not match `giants+kill worker`, so **no rule judges the reads that fail there.** |

### The trials that were not ported

We count ten, not nine. The half of `no_file_is_a_pickle` about another user's cache is in `test_compiling.py`.

| trial | its cover |
|---|---|
| `stores_take_only_an_admin` | **None:** only a guessed token was tried, and not the cluster's lesser ones. **Restored** in `black_box/test_ports.py`. |
| `overload_keeps_the_pace` | `e2e/test_many_writes.py` has the same load, but **its 70% is an expected failure.** Only the time that a write is held is enforced on a real cluster. |
| `idle_writer_keeps_64` | `test_idle_writers.py`, with the same numbers, on the sequencer's state and not for a real hour. |
| `ingest_changes` | `test_ingest.py`: a bad line, a file that grew, and one that was rewritten. |
| `bad_graph_is_not_loaded` | `test_commands.py`: a first `up` that fails. |
| `full_worker_goes_on` | `e2e/test_memory.py`, and `lab/test_fill.py` for the dump. |
| `kafka_stops_rather_than_err` | `test_kafka.py`: another cluster's group, a remade topic, and Debezium's edges. |
| `bad_records_of_postgres` | `test_postgres.py`. A good row that is spoilt is tested only without a database, in `test_mapping.py`. |
| `lost_relay_costs_little` | `lab/chaos/test_run.py` pauses and kills relays. `client/test_relays.py` loses all of them, with fakes. |
| `leftovers_are_removed` | `test_supervisor.py` and `test_commands.py` for the output, and `test_compiling.py` for the kernels. |

| ported, and then changed | verdict |
|---|---|
| `test_largest_vertex.py` | Was looser: it waits for measurements near the bound. The manual says "about 80%", so the exact bound at full speed was wrong. **Added:** a writer at full speed must be refused before the limit itself. It has passed once, on a crowded machine, where it is slow. |
| `test_growth.py` | As strict. Raft's snapshots have a bound of their own. |
| `test_bits.py` | As strict about bits: 300,000 batches are still saved. It no longer notices a refusal. |
| `test_limits.py`: an admin among guests | As strict. It tries again only while there is no answer. |
| `test_writers.py`: sessions | As strict. It tries a refused write again, so every session must still be taken. |
| `test_models.py`: infinity for the largest float32 | It follows the manual. |

### Written twice

A search for six or more lines alike in all that was added found eight pairs, none of them the product's logic. Four are lists of a command's options. The others are a list of imports, the marker of an expected failure, the loop over episodes in two rules, and the loop that fills the largest vertex in its two tests. We left them.

## What a run of all tests found

We ran them once on a crowded machine, after the features had been merged: 27 of 7,030 failed.

| | |
|---|---|
| The client could not be imported on Windows | A new pool of threads registered a handler for forks. It now goes by the process's identity. |
| An idle worker took 264 MiB, and 237 before, so an emptied one stayed above 85% of its limit | Room for sorting deltas is now taken only by a model that needs it (10 MiB). The kernels' IR is kept compressed (6 MiB). Collecting garbage before freezing gained nothing. It takes 254 MiB. |
| The new test of a nearly full worker never got its larger room, at a load of 150 | That room follows the stream's rate, which was starved. We changed nothing, and it passed on a quieter machine. |
| The others | Tests and one link that had not followed a new format, argument or message. |

Of the tests that need quiet cores, two then failed beside other work: a lost worker on Ray took 20.1 s (limit 20), and a refusal took 8.8 s (limit 7). We changed neither test, and compared on idle cores with the engine from before these changes.
The replacement took 14.5 s against 12.5, once each. The slowest refusal took 4.1, 6.0, 5.7 and 5.6 s against 3.6, 5.6, 6.9 and 6.2. So we saw no loss in the second, and cannot rule out 2 s in the first. Both have little margin.

A second run, at `dcd87d70` on a quiet machine, failed 2 of 7,072. One was the page's count, above. In the other, each of three threads could fill the whole of a tiny queue, which passed the test's bound in 2 of 183 tries.
Each thread now stops at its part, and 179 tries passed. After those two mends we ran the tests of the dataflow, the compiler and that page, and all that need quiet cores, but not every test again. The whole takes about 27 minutes.

## Doubts

- **`gcn-64` now fails reads** at rates where it used to mark them ([the runs](runs/wide-models-by-turns.md)). Its reads cost more than before, so their share of the CPU is the first place to look.
- With two rigs on one disk the new build saved less than 0.9.0 in five of six pairs. A slow disk has not been tried by itself.
- Eight faults in text ids were found and mended by one tester, and nobody has tried those mends since. Kafka and Feast with text ids have only their authors' tests.
- Nobody but its author has tried to break the admission of writes, or the room that a nearly full worker lends. A stream that turns dear in the same window as the dearest removals may get that worker killed. It would lose nothing.
- Weights whose rounding errors align take GraphSAGE to 0.90 of the tolerance. Try any change of precision on those first.
- If the replicas that serve are lost while the others apply a giant batch early, reads wait. The contract says that any one copy can be lost without a failed read.
- In a sharded run of faults with giants, one write waited 4.7 s near an election of the log, where the limit is 4. The cause is not known.
- An upgrade from a running 0.9.0 with two replicas has only a unit test for the change of bits.
- With mixed types, `replay` may take a JSON query's integer for a type whose ids are text. That is from reading the source.
- `plan` counts neither the names of text ids, nor the larger entries of a wide model's cache.
- `src/` has 109,658 lines, and is to end at 104,000. A search for unused code found one small function, so only merging or dropping features can get there.

## After two models, sources, the feed and the second round of tuning

### A run of all tests

It ran at `79e567f5`, beside other work, at load averages of 100 to 250. Of 7,416 tests, 15 failed.

| | |
|---|---|
| Two of the fuzzer's targets | The new restore checked a snapshot's summary before its structure, and so raised another error. The order is as before. |
| A filter that was refused after a soft delete | The connector had stopped with a batch in flight. It now waits for that. We inferred the cause from the message, and no test forces that race. |
| `bench --within` | A writer's first, empty range of ticks had the wrong type. |
| Three tests of the manual, and one of the recorded kernels | They had not followed a change. |
| Three of the ported trials | They judged the machine's speed by accident. Two now repeat a refused write, and one listens again. Their verdicts are above. |
| Leadership of a slow disk, a candidate and a full log, a topic's lag, and a damaged request to a relay | We changed nothing, and each passed on a quieter machine. We put them down to the load. |

Four quick runs at once used up all ports, since each keeps about 500 until it ends. That spoiled the broad runs of four of the changes, so this run was their first.

A second run, at `e9eb6338` on a quiet machine, passed 7,447 and failed one. In `test_a_named_member_that_died_in_an_outage_has_its_partitions_back_at_once`, neither member had got its partitions after 60 s, before any fault.
Its beginning alone stuck in 1 of 60 tries. Both connectors were then idle in librdkafka's poll, with no assignment. So we think that the test's broker loses a join that comes during another, and then waits out the test's 600 s. We did not try the older code, and **left the test as it is.**
Of the 27 tests that need quiet cores, one failed: [a slow refusal](bugs/many_writes_in_flight_slow_the_log.md), which is now an open bug.
The whole now takes about 34 minutes, against our aim of 30. For the last three, only `test_migrations.py` ran, so it now begins early. That change has not been timed.

### The standard rig and a restart, by turns

`d4c60629` against `2e0244a6`, on a Zen 3 whose host was busy. `bench steady --rate 1.5M --seconds 20` ran on 18 cores. Beside it, a graph of 32 shares was loaded and its worker killed, on 12 cores, with its files in memory.
Every checked row was right, and the restarted workers of both builds had the same bits. No run held.

| turn | build | the host took, s | saved/s | visible p50, s | stale reads | `up --graph`, s | restart, s |
|---|---|---|---|---|---|---|---|
| 1 | old | 876 | 1,276,000 | 1.3 | 0 | 104 | 32.1 |
| | new | 769 | 369,000 | 2.3 | 9,788 | 74 | 11.1 |
| 2 | old | 210 | 981,000 | 1.7 | 7,505 | 81 | 10.5 |
| | new | 12 | 1,500,000 | 1.4 | 3,673 | 38 | 9.7 |
| 3 | old | 20 | 1,500,000 | 0.9 | 1,046 | 56 | 13.9 |
| | new | 102 | 1,221,000 | 1.9 | 0 | 46 | 8.3 |

By medians, a restart takes 0.70 of the time and a load 0.56. So neither is shown to be halved. In the two quietest runs the new build's writes showed later, which [a further comparison](runs/after-the-second-round-of-tuning.md) looked into.

### Doubts

- **Stores delete a snapshot's last copies if all are damaged.** It takes three faults, but the data could have been saved, so it comes first. The likely mend: the scrub only marks a copy, `has` denies it, `get` still serves its parts, and a repair overwrites it.
- The large rig and the paired rig have not run since the changes to windows, admission, loading and the load itself.
- Read threads are now kept to CPUs of their own. That was measured only with wide models, and with it `gat-64` refused twice as many writes in one pair.
- In a small overload with giants, the new admission was fresher (78% against 45%) but saved less (96,000 against 166,000 a second).
- The chaos scenario `two-models` broke `quiet_is_quiet` and `candidate_harms_nothing` once, by six marked reads on full cores. It has not been run again.
- A candidate with tables of its own is given up if it is away until the log has used two thirds of its room. Rows that were written only for its tables are then lost, and must be written again.
- Positions are ordered for each model, and not between the two. A new source's `source_lag` counts from when it was first followed.
- The testers found fourteen faults in two models, the feed and filters, and mended them themselves. Nobody else has tried those mends. From `56953816` until `152be281`, `publish` could delete the rows of a user's own PostgreSQL table.
- The large fleet was started although a worker still took 0.107 to 0.116 of a core outside its dataflow, where the condition was 0.1. Its runs were judged before the lab's rule on audits and snapshots was tightened, and none held by the looser rule either.
- Nobody independent has tried the compiled forwarder, or the admission of writes on real processes.
- `Worker` is not yet divided, and `Ingester` and `Stream` still resume in two ways. `src/` has 115,000 lines, against a cap of 104,000.

## Changed tests, since `2e0244a6`

Read up to `f83ca13e` by somebody who had changed none of them. Nobody else has read what that reader added or mended. Those not named only follow a name, a signature or a message, or gained cases.

| test | verdict |
|---|---|
| `e2e/test_many_writes.py` | `2b7093a4` had folded its 7 s into the expected failure. The file is now exactly as it was before. |
| `test_kafka.py`: a named member | As strict. The members join in turn, with a case for each as the leader. The fault and all after it are unchanged. Two joins at one moment are no longer tried there. |
| `snapshots/test_last_copies.py` | Stricter. It is no longer expected to fail, and has a copy that was cut short, and stores with a log. It waits until all stores disown their copies, where it waited for the files to go. |
| `cluster/test_capacity.py`: the reserve | Another reference, on purpose: the 435 MiB of an idle machine now count. The band is still 15% of it. With 15% of the worker's part alone, two of its four cases would fail. |
| `test_auditing.py`: stripes | As strict. The stripes are the same, and the number of trials is still exact. |
| The relays' and the writer's tests | Only added to. `test_unknown_outcomes.py` waits on another field, for the same event. |
| `feed/test_paging.py` | New, but all of it passed without the request that follows each reply, which was the point of the change. **Added.** |
| `tests/scheduling.py` | Every test runs once. With `--setup-plan` and two processes, the two stages dealt out 7,525 and 27, which are exactly the 7,552 that a plain run collects. |
| The large rig's `MALLOC_ARENA_MAX=1` | Fair: the product's worker sets the same before it starts a thread. But the rig can look faster than in earlier runs with no change in the engine. |

We undid the changes behind the new tests of the stores, the writer, the pacer, relays, the feed, the cache, `verify`, `plan` and the scheduler, or planted a fault in them. Tests failed for each, but for the one above. We did not try the warm-up's test, or that of the pages' sizes.

| restored by the reader before | verdict |
|---|---|
| The first copy's batches, the typed mapping, the stores' tokens, the largest vertex at full speed | Sound. The first is back at its old value, and the others only add. |
| `exact`, with a candidate | Sound, and it has a planted error. |
| A fleet's audits and snapshots | "Every audit" held only for over 16 workers and under 900 s. In other runs one of two replicas could have none. **Mended,** with a case. |

### The changes to `src/` since `2b7093a4`

We found no fault, and changed nothing there.

| doubt | finding |
|---|---|
| `_stage_lists` adds up slots | Right, by reading. Only `_forget` lowers a slot. It runs after a publication or a withdrawal, which waits for all reads, and `has_undo` is false until it has ended. Addresses that are not yet located are only prefetched. |
| `terms.py` without AVX-512 | **Now tested,** against exact fractions, in a process without it. `test_aggregators.py` also passed there, once. |
| `columns.gather` checks no bounds | Every caller's places are the graph's own numbers, and none is a client's. With a check added, 69 tests of the dataflow and the feed never tripped it. |
| The quiet, with text ids | Right. It ends before routing names a vertex, and such a window always goes on to apply its batches. **Now tested,** also with a batch that goes in slices. |
| Damaged copies | Right, by reading. One is deleted only as garbage, or once its successor is synced. A passing `EIO` now disowns a sound copy until it is replaced or the store restarts. |
| The held writes' clock | Every new refusal still withdraws the write's identity first, if it has one. |

They do add timers and guesses: an outage is 1.5 s of silence, a client is swamped by the length of its queue, and the feed times its consumer and waits 30 ms for it. A wrong guess costs a refusal or time, and never an answer. In an overload, an outage shorter than that counts towards a write's 5 s.

No switch was added. A search for six or more lines alike found seven pairs, alike only in shape: six of two properties, and one of settings.

### Open bugs and their tests

Every expected failure had its line in the known issues. The other way round:

- Migrations without the event trigger had no failing test, and now have one. The line on compaction linked to a file that has none.
- Four statements with no test are limits on speed, and have moved there.
- Two expected failures were not strict. A busy worker behind a relay is now tried 20 times, and strangers at a log's inner port are watched for 5 s in place of 1. They failed in all of 13 and 6 runs.
- **`e2e/test_many_writes.py` is still not strict,** since its 70% is often met. Its hard 7 s can also fail on a slow disk, as [its runs](bugs/many_writes_in_flight_slow_the_log.md) show.

## The release

### Runs of all tests

The first, at `87d60484`, ran beside the outside check at loads of 200 to 280. We stopped it after a tenth of the tests. One had failed: the nearly full worker's, which waits for a room that follows the stream's rate. It failed once before at such a load. We lost its traceback, and changed nothing.

The second, `.ci/run` at `acf0dd1e` in a fresh clone, **passed:** 4,180 quick tests in 160 s, then 7,497 with 29 expected failures in 1,265 s, and 27 on quiet cores in 297 s. With installing it took 31.8 minutes, against our aim of 30. Old releases were being upgraded on four to six cores for most of the main stage.
`e2e/test_many_writes.py` met both of its limits there. Since then `src/` has gained one call, which gives a store one arena. The snapshots' tests, the outside check and the soak ran after that.

### Reproductions

The 15 scripts of wrong answers, of production and from outside all passed at `b47ccf7a`.
The three of overload passed on the last code, beside the soak. At 93% of its memory a worker saved 83% as much as at 56%, where it used to save a fifth. In a flood of reads it saved all 20,000 updates a second and marked nothing.
That last script was undecided at its first try, since one `status` took over 8 s in its control, while tests and four upgrades were starting. We did not find out why.

### Doubts

- **`e2e/test_many_writes.py` has little margin,** and can fail CI on a slow disk. The next step is to let a write's last commit also withdraw it.
- The chaos scenario `two-models` broke `candidate_harms_nothing` again, with seed 674280 on four cores that were over 90% busy. Four to seven seconds after a candidate's worker was killed or wiped, 7 writes were refused and 12 reads marked. That is when it starts again, on the same cores, which we take for the cause. No rule of safety was broken.
- The writer gained two more rules of thumb, and the feed one. They were meant to mend causes, but they are guesses by timing.
- On the standard rig the stand-in is no faster than in 0.9.0: both held 1.2M for a minute, with the same CPU.
- No rule of the lab judges the reads that fail when a worker is killed during giants.
- A file that 0.9.0 began with `--ignore '*'` and a column `kind` gets a misleading refusal. That and the fleets' unhidden faults are known issues with no expected failure.
- Going round a paused relay should now take about 1.2 s, where it took 0.5. That is from reading.
- `Ingester` and `Stream` still resume in two ways. `src/` has 115,652 lines against a cap of 104,000, and four searches found only 20 that were dead.
