# From guesses to declarations: checks, changed tests and doubts

Each decision has its own entry. This is what belongs to none of them. All authors and testers were models, and no tester wrote what it tested.

## The order of the work

The fixes to the 23 known wrong answers came first, then the moves of modules, and then overload. Three testers tried the fixes while the work on overload began, and found more wrong answers.
The last of those was fixed 40 minutes after the first change for overload was written.

## What the testers found

Each was fixed, with a test that failed first. No second tester has tried these fixes.

| part | found |
|---|---|
| PostgreSQL | After a foreign key was made again, deletes in the backlog only zeroed their vertices. The event trigger let any role lock a table, missed three kinds of migration, and overflowed its stack at 1,000 partitions. Another publication could still break `UPDATE`s on version 18. |
| rollouts | A written `padding_idx` category got the folder's row, 0.3 to 0.5 from PyG's. A lookup by `x` plus a constant took another vertex's row, 1.16 from it. A split vertex without features got no row. |
| the clock | Small jumps added up with no limit. A restore on a clock that was behind was not held. |
| files | Pasting the `--ignore kind` that a refusal offered made every edge of another file kind 0. A refused pipe asked for a second run, which doubled rows. One JSON line with an `op` exempted the others from the check of undirected lists. A rollout did not notice that its files changed. |

The author of the padding fix left files of 0.9.0 as they were. They are now refused too.

## Changed tests

| tests | checked by | verdict |
|---|---|---|
| PostgreSQL's and Kafka's | the connectors' tester | Two were weaker, and are restored: the fixture ran only version 18, and the split transaction had lost `remove_vertex`. The deleted ones tested orphans and the moving limit on times, which are gone. Rows held by an old first copy have no test in the suite, and passed by hand. |
| `test_timekeeping.py` | the rollouts' tester | Weaker twice, and restored: 30 turns for 200, and small jumps on two machines for one. |
| `test_clock.py`, `test_upgrading.py`, `tests/client`, `test_table_writers.py`, `test_table_rollout.py`, `test_integer_features.py` | the same | As strict or stricter, apart from tests of the guesses that are gone. |
| files, frames and `ingest` | the files' tester | Four tests with kills, and one with the workers away, tested only the undoing and the sampling. Seven checks of what remains had been lost, and are restored. |
| the expected failures of K2, K3, K4, K5 and K13, which now test the assumptions; the split vertex's removal | **nobody** | |
| the testers' own changes: two restores that now give `removals`, and one piped CSV that now ends its line | **nobody** | |
| those changed for overload | **nobody** | Their entries list them. |

Not all new tests were seen to fail on 0.9.0. Those of columns, of times far ahead and of rollouts were not run there, though many replace strict expected failures.

## Doubts and leads

- **The source grew.** The guesses that went were about 1,000 lines, and not the 2,500 that we had expected. The rules, their refusals and the exemptions for old data took more than that.
  `change_markers` is still there, for the connectors and for files that were begun.
- **The PostgreSQL connector makes an event trigger in the user's database,** if it is a superuser. Nothing else keeps a later virtual column from blocking the application while the connector is stopped.
  It outlives the slot, and an ordinary role cannot restore a dump that has it. Without it, such a column blocks `UPDATE`s until the connector runs.
- Foreign keys are taken at their word. A user's trigger that cancels a cascade, or `session_replication_role = replica`, can still leave an orphan.
  By reading, so can a composite key whose other column may be null for a while.
- A vertex that a row outlived, before its foreign key was made, loses its features and keeps other writers' edges. That is only logged.
- A last row of totals is now an edge, unless its label is in a column that is used.
- `--graph` loads the unended last line of a file that is open for writing. It fails only if the file changes during the load.
- A piped CSV with no last line end, and any live stream for an undirected model, now need an option. Users may find that a nuisance.
- The sum of the clock's small jumps is forgotten when all three sequencers restart. A stop that is longer than the shortest `within` needs `accept-clock`, so the fault scenarios with 20 s have 6 s to spare.
- Under a manual clock, deleting a row dated 2200 or later could take a client's equal edge, by reading.
- Loaders with `--shared` and separate copies of a folder compare only names and counts of rows.
- Each alert finds its series in a real Prometheus that scrapes a real cluster. It was seen to fire only on made-up samples, without its `for`.
- `plan`'s gain for `latest` is a count, and was not fitted to runs. No real Kubernetes ran.
- `Ingester` and `Stream` still resume in two ways.

## The lab's trials

`60c9fed7` moves them into pytest, as 66 tests in `tests/black_box/`. It is in the history and not in the tree, since eleven of those have not passed: seven never ran to their end, one has a new expectation,
and three failed with five clusters on four cores (strangers, a lost loader, and Kafka's dead letters). Nine trials were left out as covered by other tests, which nobody has checked. To go on, cherry-pick it.

## What we got wrong

- We ran the whole suite beside eight other jobs again. At load averages of 100 to 470 it took 31 minutes for its first stage, slowed everyone, and left 25 quiet minutes for timing the work on overload.
  It did find nine tests that the changes had broken, and a command that could hang. Four more failed there that judge a cluster's health or a free port.
- One unit test of `init` reached a real cluster of another test, on a loopback port that had been given out again, since `init` had begun to ask about the clock. Its token was refused. The test now asks nobody.
