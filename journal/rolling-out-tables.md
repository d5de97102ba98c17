# Rolling out a model together with its embedding tables

**The problem.** A table's rows are features, so they live in the graph, and a rollout replaced only the weights. `rollout --new-tables` served the new
weights on the old rows until someone had written the new ones. A user's trial on MovieLens saw hit@10 go from 10.5% to 0.6%, with nothing marked.
Writing the rows first is the same bug in reverse. 100,000 rows took 34 MB and a batch holds 8, so no one write can swap a table.
Teams retrain their tables every time, so a refusal alone would leave them only a new cluster.

**Options.** Only the last was built. The others were dropped on reasoning.

| | why not |
|---|---|
| Close reads, write the rows through the log, hand over | Reads stop for as long as the writing takes. If the command dies, the graph has half of each table, and nobody can read until it is run again. There is no way back. |
| The same, with the old replicas stopped at a position and marked | An old worker that restarts must find a snapshot from before that position, and both sets share their snapshots. |
| Batches in the log that only the new replicas apply | `set_features` writes a whole row, so keeping `x` takes a read and a write, which race with other writers. Every reader of the log would need the rule, for ever. |
| Keep tables outside the features | The cleanest, since no writer could then touch a row. But it changes the graph, snapshots and the documented way to give a new vertex its row. |
| **Give the new replicas snapshots of their own, which hold the new rows** | Chosen. The log, the dataflow and the clients do not change. |

**The design.** The new replicas join with a new layout, as in a resize. The command captures the graph at one position P, with the backup's code,
replaces the tables' columns, and saves each partition as that layout's first snapshot. Then the usual steps follow.

- The old replicas never see a new row, since the rows never enter the log.
- Every snapshot of the new layout has the new rows, and a worker never starts from a layout with other tables. That also holds for an old worker
  that asks a lagging copy of the registry for its own snapshot, and is told that there is none.
- One record names a replica's model and its layout, so the one write of the handover changes both. A backup takes both from that record.
- The layout joins before its snapshots are made. So the log is not trimmed and no split vertex is let go meanwhile, by the rules that resizes have.
- A command that dies leaves joining replicas. The next one always withdraws them, since it does not know what was written in between.

**Promise 3** for the new model reads: the batches up to P, then the folder's rows, then the batches after P.

**What cannot be proven, and is refused.**
- A vertex that has a row and gets no new one. Zeros there would be a guess.
- A row that is written while the command runs. Before P it would be overwritten, and after P it reaches both models. The command follows the log up to a fence,
  behind which [the sequencer refuses rows of other tables](bugs/known_k06_new_weights_meet_old_rows.md).
- A folder that does not show that its rows are the model's. Metadata used to be optional, so rewriting the files with another tool, as users with
  hashed ids must, turned the check off. Now the rows' digest is computed in that case. It depends on their order, since stored models have only that digest.
- A model that is silent on tables, on a graph that has some. Or else two rollouts, by way of a plain file, could lose track of which rows the graph has.

**Cost.** One process reads the whole graph, a partition at a time. With a vertex's id in no later snapshot, a removed vertex cannot be told from a new one,
so a folder that still has it gives it a row again. The time on a large graph has not been measured.

**Test.** `tests/cluster/test_table_rollout.py`. It kills the command, and compares every read during the next run with the oracle of the model that it names.
In one further trial, an exported model with two types and a table beside `x` was rolled out twice, on two replicas of two workers. Six nodes were killed meanwhile:
four workers, old and new, and two log nodes. Each rollout ended in under 20 s, and all 297 reads equalled PyG's output for the model that they named. So did one after a restart.

Since [two models can be read](two-models.md), a replica takes only the rows of its own tables from the log.
