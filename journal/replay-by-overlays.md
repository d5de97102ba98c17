# Embeddings as of past moments

Training on today's embeddings leaks the future into the past. Replaying history through `serve`, with a read after each event, managed about 250 a second.
The target was 10,000 at width 64 on 8 cores, and the aim 50,000. That is 160 microseconds of one core for each query.

| option | verdict |
|---|---|
| A window for each query | Not built. An almost empty window takes 0.5 ms, so it ends at 2,000 a second, on any number of cores. |
| Index all history by time, and compute each query from scratch | Not built. Half of the queries are for listings, drawn by popularity, and one of 10,000 arcs needs 200,000 gathers. Memory would follow the history, and not the graph. |
| A second, sequential engine that is lazy | Not built. It would be every operator again, for one core. |
| **Lay a block of events over the graph, and answer each query at its own moment** | It is the code of [`assuming`](overlays.md), with a first and a last moment on each patch. One window for each block keeps the hubs' totals current. |

A larger block needs fewer windows, but each query finds more of its neighbours changed. So the size follows the measured times of the two, from 64 to 8,192 events. It cannot change a bit.

## Removals

The engine gives only a window's net effect, and here each moment counts. So `removals.py` matches removals with copies again, in order. That is a second statement of those rules,
and the test compares it with a window for each event. Expiry is foreseen from the blocks' deadlines. Removing a vertex just ends the block.

With `latest`, removing an arc that counts uncovers an older one. At first that ended the block whenever the list was hashed. We had guessed that it would be rare. It came every 107 events.

| change | case | before | after |
|---|---|---|---|
| Rank such a vertex's stored arcs again, if it has up to 8,192 | `within`, `latest` and removals | 5,700 | 31,000 and 45,000 |
| Hubs from 128 arcs, as on a shard, where a whole copy has far fewer | removals and features | 21,000 | 25,000 |
| the same | additions | 39,000 | 38,000 |
| Hubs from 32 arcs (not kept) | removals and features | 21,000 | 17,000 |

These are queries a second, in single runs of 80,000 events, with 8 threads at the lowest priority on a busy machine. [Performance](runs/figures-of-earlier-releases.md#assuming-and-replay) has the final figures.

## What is left

A query takes 55 to 90 microseconds of one thread. A third to a half of the wall time is the blocks' windows, and a tenth is laying a block over the graph, on one thread.
They could overlap with the queries of the block before, if queries needed no hashed list.
