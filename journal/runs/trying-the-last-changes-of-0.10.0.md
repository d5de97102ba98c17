# Trying the last changes of 0.10.0

These are black-box trials, on real clusters, of the changes to reads, attention, writes in a flood, relays, snapshot stores and the feed. They ran on 4 cores beside the whole CI, so they say nothing about time. They found no wrong answer, loss, crash or hang.

## Reads that race with windows

Four threads on two clients read up to 4,000 ids at a time. Batches of up to tens of thousands of updates removed vertices, grew and emptied hubs' lists, and set up to 90% of the features. Most graphs had 6,000 vertices and about 40,000 edges.
Each row was compared with PyG in float64 at its position, and bit for bit with every other row of that vertex and position. On whole copies, some reads were `assuming` an unrelated edge.

| model | widths | tripled weights, features at the limit | cluster | also with AVX2 only |
|---|---|---|---|---|
| GraphSAGE, mean and max | 16, 16, 16 | | 2 copies | same bits, on 1 copy |
| GraphSAGE, mean and max | 16, 16, 16 | features only | 3 shards | |
| GraphSAGE, mean | 128, 128, 128 | yes | 1 copy | exact, on other batches |
| GraphSAGE, max, `latest=3` | 5, 37, 9 | yes | 1 copy | |
| GCN | 33, 130, 7 | yes | 1 copy | same bits |
| GCN, `latest=5` | 17, 19, 23 | | 2 shards | |
| GAT, 3 heads | 13, 51, 21 | yes | 2 copies | same bits |
| GAT, 4 heads, `latest=20` | 16, 64, 64 | | 2 shards | same bits |
| GAT, 2 heads | 7, 34, 5 | | 1 copy | |
| GATv2, 5 heads | 9, 45, 11 | yes | 1 copy | |

The 15 runs had 530 batches and 110M rows, of 4.1M distinct pairs of vertex and position. The worst error was 0.15 of the tolerance. No position fell, and no read failed. Each of two copies gave the same bits while the other was paused.
"Same bits" compares all rows after the last batch. No fault was planted in the read's check of the undo log, so we do not know how often these runs met that race.

## Writes in a flood

Up to 40 threads shared one blocking client, and up to 120 tasks an asyncio client. Batches had up to 50,000 updates, and timeouts from 10 ms. Some were cancelled, repeated, or sent twice at once.
Sequencers were killed 11 times and paused 7 times, and the worker was paused 5 times. Each batch began and ended with an edge of its own, which a backup then counted.

The 20,828 writes' attempts ended in 4,164 acknowledgements, 8,026 refusals, 5,528 unknown outcomes and 7,615 cancellations. Another client then repeated 6,205 of them by writer and sequence.
No refused write was applied, and no write was lost, torn, applied twice, given two positions, or placed before one that had been acknowledged when it began.

## Relays

Each node had a network namespace. One cluster had two replicas of two workers and two relays, and the other one replica of three workers and four relays.
Each met 12 faults under writes: one relay or all were killed, paused, or cut off from one worker, one partition or every node; a worker ran for a seventh of the time; and some of those together.
All 24,429 reads succeeded, and their 43M rows were exact. Rows were stale only where the slow worker had no other replica.

## Damaged snapshots

A whole copy's snapshot had four parts, and two shards' had three each. Copies were flipped, cut short, lengthened or deleted in one to three stores and in the worker's cache: while the cluster ran, while it was down, and as its workers were killed.
In all 19 cases that left each part sound somewhere, or left the workers running, all 420,000 rows came back with the same bits, and three sound copies returned. In three of them, a part was sound only in the cache.

- `status` never counted a copy that was not sound, except in one case that put the files' times back. There it counted all three until the stores next read them, a few seconds later.
- With one part flipped in all three stores and no cache, the graph is lost, and the cluster rightly does not serve. But `up` says only that it gave up "waiting for copies of the snapshot of partition 0". The cause is in the worker's log. The manual now says so, and the message is unchanged.

## The feed, `dump`, `backup`, `verify` and memory

Three runs had a quick, a slow, a halting and a stuck consumer beside the writes and reads, with `dump`, `backup` and `verify` in turn. One had `--memory-limit 480MiB`, and refused 36 of its 60 batches at 91 to 96% of that.
The feeds' 5.1M rows were exact, and all 12 consumers ended with exactly the live vertices. All 7 dumps were exact, and all 7 backups had exactly the graph of their positions.

One number of one hidden row was changed in a worker with 240,000 vertices, 6 times on a whole copy and 6 times on two shards. The rows were hubs', new vertices' and mirrors'. `verify` exited with 1 each time, and with 0 when run again, and reads then had their old bits.

## Not tried

Types, attributes, text ids, `within`, split vertices, TLS, S3, stores on workers' machines, crowds of clients at relays, and a snapshot damaged while it is being saved.
