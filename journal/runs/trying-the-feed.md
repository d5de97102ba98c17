# Trying the feed

The reference was PyG in float64 on a record of the writes. Each row was checked at its position.
Each `through` was checked too: every vertex, held or absent, had to fit some position at or after it.

## What was tried

| run | checked |
|---|---|
| 6 clusters and one `serve`, with removals, `within`, types, text ids, two replicas and two shards. Each cluster had 7 consumers, slow and cancelled ones among them. Four went through a resize, a rollout to another width and a promotion | 647,000 rows, 163,000 removals, 40,000 values of `through` |
| 70 kills and pauses in those: of workers, log nodes, publishers, Valkey and PostgreSQL | 2,565 rows in the three stores at the end |
| 10 giant batches on two replicas, with 2 workers killed and 10 idle consumers | 17.9 million rows |
| hubs of 100,000 edges on three shards, directed and not, through `down` and `up` | 26 quiet states |
| 100 consumers of 100,000 vertices, and 4 in processes that stop themselves | 13 quiet states |
| 29 starts of `publish` with plain URLs and tables made beforehand | the outcome and the message |

A first run of the giants never finished a sweep in three minutes of writes, at a load average of 260, and failed one check for each consumer.
That checker counted a vertex as wrong if it had been removed before it was ever sent. The run in the table has this mended.

Not tried: the 2 s for named vertices and the sweep's speed, since the machine was crowded; `latest`; a real clock; faults of the Kafka broker.

## What was found and mended

- After a promotion on a quiet stream, a vertex that only the old tables kept live was never removed. The old model's look counted as the new one's.
- After a rollout or a promotion, `through` could stand at the last write over the old model's rows: in a heartbeat before the first new page, or if the log had moved past that write. It is now -1 until the new model has been swept.
- Closing a client raised `asyncio.CancelledError` in another thread's feed. It is now `Unavailable`.
- `publish` refused a table that the user had made. It now takes an empty one. The first version of this took a table with rows for an empty one, since psycopg describes no result for a `SELECT` of no columns. An existing test caught that, after it had been committed.
- `publish` without `--type` refused a graph with types. It now publishes each.
- `redis://HOST/name` wrote to database 0 and ignored the name. It is now refused.
