# Trying two models side by side

Several clients wrote and read a graph of 30 ids for each type, while commands and nodes were killed and paused. Each row was then compared with PyG in float64, for its model and at its position.
Positions were checked for each name and each model, across `seen` tokens too, and so was every row that was not marked. The machine was far overloaded, so nothing here says how long anything takes.

## What was tried

The models were GraphSAGE, GCN, GAT and `HeteroConv`, of one to three layers. Those with tables had one chosen by identity, and one by a category in `x`.

| run | what happened in it | rows checked |
|---|---|---|
| tables, two shards | a candidate is added, replaced, retired and added again | 129,316 |
| tables, types, text ids, `keep` | two candidates, a plain rollout beside one, a promotion | 82,868 |
| tables, types, `keep`, two shards | a plain rollout, killed twice | 64,638 |
| tables, text ids | a candidate, and a plain rollout beside it | 60,068 |
| no tables | a candidate is paused, killed and replaced by one of two shards. Its promotion is killed, and then every node | 56,944 |
| two clusters of 0.9.0 | stopped in a rollout, before and after the handover. Then a candidate, a promotion and a restart | 2,340 |

The first four had 51 kills and pauses of workers, 11 of log nodes, and 12 of commands. The first five had 11,815 writes, 23,134 reads and 262 tokens.
All but the fifth ended with a backup and a restore. No row was wrong, no position went back, and no old row was unmarked.
While the candidate of the fifth was away, no read of the default failed or was marked, and no write took over 3 s.

With a paused candidate, `backup`, `resize`, `dump` and `retire` succeed, `promote` gives up at its timeout, and `verify` fails. `promote` succeeds while the default is paused.

## What was found

All three were suspected from the source, and each has a test that fails without its cure.

1. **A row of zeros reached every model, whatever tables its write named.** So to clear a candidate's row wiped the default's. A name that is given now holds for zeros too.
   Zeros from a writer that gives no name still reach every model, so that one which pads `x` with zeros outlasts a rollout.
2. **Only rows of the cluster's first tables stopped a `rollout --graph`.** Its reader of the log took the first schema, and so dropped all other rows before it looked. It now watches the serving tables, or for a candidate its own.
3. **`promote b` succeeded with the old model,** if that had once been promoted as `b` and another was still joining by that name. It also withdrew the one that was joining. It now says that `b` is still joining.

## What stays

- A cluster that 0.9.0 began, with a category in `x`, takes no `x` alone even once a new export serves. A restored backup of it does.
- To repeat an interrupted `rollout --graph` of 0.9.0, export the model again, as the refusal says.

## Not tried

Split vertices, giant batches, a full log, relays, Ray, connectors, the feed, and tokens over HTTP.
