# Removing an undirected edge in either order

## The problem

`export` sees an example that lists every edge both ways, decides "undirected", and saves each pair once. An "unfriend" then names its ends in either order.
Only the saved order removed the edge. The other was acknowledged and did nothing, and nothing counted it. On three vertices the rows were then far from PyG's.

## Options

| | |
|---|---|
| Clients sort the two ends of every undirected update | No change to the engine. But graphs that are already stored are not sorted, and an edge could no longer be shown as it was written. Not built |
| Drop the side from an undirected arc's tag | Backups write each edge from its source's side, and snapshots would need a migration. Not built |
| A new op in the batch, which the client chooses | The log would say what it means, with no position to remember. But a dozen places ask `op <= REMOVE_EDGE`, and the windows' checksums cover ops. Not built |
| **The list tries the given order, and then the other** | Chosen. One flag in a removal's key, and one more search of a list that is already in the cache |

Both owners of an edge see every update of (a, b) and of (b, a) in the same order, so they choose alike without talking. That holds for split vertices too, whose edges one worker keeps in both directions.

## Which edges are undirected

Those that an example showed to be, or that `direction=` named. The stand-in and an export without an example also carry messages both ways, but there (a, b) and (b, a) are two edges:
if two people follow each other, a repeated "unfollow" must not take the other's edge. So an export without an example now records no direction.
One that an earlier release made did record it, and cannot be told from an undirected one. The changelog says to export it again.

The rule belongs to the cluster's description and not to the model, since two replicas have different models during a rollout, and must build the same graph.

## What we nearly missed

An upgrade replays the end of the old log, from snapshots that are at different positions. A reversed removal that did nothing under the old release would do something in a partition that replays it,
and nothing in one whose snapshot is later. The two ends of the edge would then disagree for ever. So the upgrade records where the old log ended, and the rule holds only after that.
A plain graph's old description does not say whether there was an example, so such a cluster keeps the old rule until it is restored from a backup.

## Counting what is missed

Each edge removal has up to two records. The one that counts is the outranked end's, or else the source's, so a replica's workers add up to the true number without an exchange.
The count is a worker's since its start, like the other counters: a replay counts again. A removal that comes before the removal of one of its ends, in the same window, is skipped unseen and does not count.
Removals of vertices are not counted. Batches are reordered so that those come first, after which "found nothing" cannot be told from "was added in this batch".
