# Two models side by side, from one log

**The problem.** An A/B test took a second cluster, a second replication slot and a second column. A rollout already ran a second set of replicas from the same log, but only until it took over.

**The design.** A replica has a fourth state, `candidate`, and a name. Replicas that join with a name take over from an earlier candidate of that name, and not from the serving ones.
`promote` is the write that a plain rollout makes at its end, and `retire` is its last step. All that waits for workers already asked only `topology.serving`, so pacing, room and giants needed no rule for candidates.

## Rows of tables

Each cut lists the positions of the batches that name each set of tables. A replica with other tables replaces those columns by `KEPT`, so to it the batch is a write of `x` alone.

| option | verdict |
|---|---|
| the other model skips the whole batch | Not built. A batch may have edges and `x` too, which a promotion would then lose, though they were acknowledged. |
| refuse rows while there is a candidate | Not built. A candidate would hold back writes. |
| the name in the batch's own bytes | Not built. It changes the format of every record, and the sequencer has the name already. |
| **the name in the cut, and `KEPT`** | Chosen. The dataflow does not change. |

This replaced `oldest_tables`, by which a retiring replica halted before rows of newer tables, and the 5 s for which those rows waited.

## Minimum positions

A client keeps them for each model. With one set for both, every read of the slower model would wait for it to reach the faster one's last window, and in a gateway all callers would.
A name that moves takes its positions along, so a promotion goes back for neither name. A token has a part for each name, and a gateway's processes share a lane for each.

A client may hear of the handover after the command has returned. Asking the registry would not do, since a guest's read of it may lag. So a read waits up to 2 s for a name that it knows to be joining.

## When a candidate falls behind what the log can keep

- With the default's tables and size, it shares the default's snapshots. Once the log has used a third of its room, the candidate's hold is ignored, and it starts again from the newest snapshot.
- Otherwise its own snapshots keep the log. At two thirds the sequencer gives it up, if that frees at least half of what the default does not need. This is one write to the topology, so it excludes a promotion.

We looked for a way to rebuild it instead, from the default's snapshot and its own old rows. That is not exact: rows that were written for it meanwhile, and removals of their vertices, are only in the log that has gone.
A process on the log's nodes that moves its snapshots on would be exact, but needs a partition's memory there. It is not built.

## Couplings that reading the code found

- The turns at giving up a view were among all replicas, with the oldest view first. So the default would have waited for a lagging candidate.
- A lone default replica took the candidate for one that compares digests, and ended windows at audits.
- Pacing's first guess and the outage's backlog went by the fewest cores of any worker.
- A relay passed the longest pause of any replica set on to all its clients.
- `Topology.progress` counted on the serving replicas' numbers only rising. After a resize, a candidate's are lower.

Half of a candidate's replicas go first in an early round too, but no round waits for them.

## What it costs

100,000 vertices and 2M edges, 20,000 added edges a second, and reads of 64 skewed ids from each model in turn. Each worker had the same two cores, and the log and the client shared four with them, on a busy machine.
One run, of 8 s for each row. No read was stale. The answers were not checked in this run.

| beside the default | its reads, p50 / p99, ms | the candidate's | writes | the default's worker, cores |
|---|---|---|---|---|
| nothing | 1.42 / 5.6, 1.45 / 4.4, 1.11 / 3.2 | | 13 / 35, 12 / 34, 11 / 49 | 0.43, 0.55, 0.50 |
| width 16 | 1.66 / 6.5, 1.59 / 5.4 | 1.22 / 6.2, 1.15 / 5.1 | 17 / 36, 16 / 40 | 0.40, 0.43 |
| width 128 | 1.37 / 6.7, 1.14 / 4.3 | 1.38 / 6.7, 1.22 / 4.6 | 15 / 40, 11 / 24 | 0.35, 0.42 |
| a paused candidate | 1.21 / 3.4, 1.14 / 3.5 | | 11 / 23, 10 / 143 | 0.49, 0.49 |

`rollout --as` took 9.8 and 8.9 s, and `retire` 6.8 and 6.5 s. After a pause of 9 s, the candidate had caught up in 0.3 and 0.4 s.

This load leaves the cores idle for part of the time. At the default's limit, a candidate on the same cores takes a share of them, and that was not measured.
Giving it a lower priority was not built: beside any other busy program it would starve, and a thread cannot take its priority back at a promotion.

## Faults

`graphtide-lab chaos scenario two-models --clients light` ran once, with 10 faults, on four cores that were 92 to 98% busy. All rules on answers held, over 3.4M rows of three models.
While a candidate was paused, wiped or down, no read of the default failed or was marked. Two rules on time broke, for the same 6 marked reads, 23 s after a candidate was killed and 8 s after it was fresh again.
The default's windows then took up to 1.9 s, nearly all of it in waiting for a core.

The first test of a full log failed although the candidate had been given up in time. The hold of the `rollout` command, which lasts 30 s beyond its end, kept the test's 4 MiB by itself. The test now lets that hold end first.
