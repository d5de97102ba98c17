# Trying the engine after its speed work

Did the work since `d4c60629` change an answer, or lose anything? The trials ran at `bf58102b` and just after, on four crowded cores, so no time here means anything. The references were PyG in float64, a record of every edge in NumPy, and the bits of `d4c60629`.

## Found

No wrong answer. One loss, which takes three faults and is older than this work: [stores delete the last copy of a snapshot if it is damaged](../bugs/stores_delete_the_last_damaged_copy.md).

## Loading and restoring

The graphs had hubs, self loops, 2 to 70,000 copies of one edge, and ids up to 2^63 - 1. After each step, rows were compared with PyG, and unless noted, a backup's edges and features with the record. Kills and resizes came under a stream, with snapshots every 1 or 2 s. All were right, with errors under 2e-6.

| graph | steps |
|---|---|
| 1.8M edges of 256 kinds | load on 3 cores, kill, resize to 3 workers, resize to one of 4 cores, `verify` |
| 1M edges, `latest=7` | load on 2 workers, kill both |
| 600,000 edges, text ids | load on 2 cores, kill, resize to 3 cores, `verify` |
| 700,000 edges, `latest=20`, saved by `d4c60629` under a stream | open, kill |
| 4.4M vertices and 6.3M edges, a snapshot of 340 MB | load on 4 cores (rows only), kill, flip a late bit in one store and the cache (rows only) |
| 700,000 edges with attributes and times | load on 1 core, kill, `verify` |
| 700,000 edges, saved by 0.9.0 on 2 workers under a stream | open, kill both, `verify` |
| two types of vertex and 300,000 edges, in 120 files | load on 3 cores, kill, resize to 2 workers and back, `verify` (rows and edges, under 3e-6) |
| 700,000 edges with text ids and times, in 200 files | load on 3 cores, kill, `verify` |

A graph of 3.2M vertices under `--memory-limit 1GiB` was refused by `up`, with the cause.

## Maxima

Streams through `serve` removed, lowered, tied and copied the neighbours that held maxima. Lists had every length from 2 to 519, those around each power of two up to 65,536, and 100,000. Features had ties, signed zeros, subnormals and values at ±1e4. Caches were shrunk, emptied and refilled.

- Four streams, of 1.8M updates in 4,950 rounds on 1 to 3 threads and at widths 16 and 64, gave the bits of `d4c60629` at every read, and the same digests in 12 audits. A fifth was compared only with PyG. The worst error was 2% of the tolerance.
- Audits found all 80 wrong sums and maxima that were planted, in hubs and caches of both layers. The rows were right again afterwards.

## Wide models

Six readers, of 1 to 9,000 ids at a time, raced 30 batches on a worker of 4 cores. The models were GAT at 64, GCN at 128, and SAGE and GAT at 128 with weights four times as large. All 13M rows had the same bits as any other read at their position, and were within 5% of the tolerance. No position went back. Two runs ended at a write that was refused as `Overloaded`, and were run again with retries.

## Warming

With two replicas, one was killed. Once a client saw it warming, the other was killed, or in a second round paused. None of the 1,583 reads that followed failed, was stale or went back, and 60 quiet vertices kept their bits. In all 9,609 reads, a vertex that kept changing was exact at its position, and never old without a mark.

## Not tried

A restore under a tight limit on memory; a resize of the large snapshot; the same part damaged in every copy of it; SAGE and GCN at 64; wide models' bits against `d4c60629`, but for maxima; and damage planted under a real cluster's `verify`.
