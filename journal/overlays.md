# Scoring an event without saving it

A fraud service wants an embedding that includes the payment which it is about to judge. Adding the edge, reading and removing it took 39 ms, and moved a median of 42 other
users' embeddings meanwhile. The target was 2,000 such reads a second beside the standard rig's base load, with a p99 of 20 ms, for every model, and with the bits of a real write.

The floor is small. One edge and two layers make four rows, from about 80 gathers: a few microseconds. So the cost is in Python, and in waiting.

## What to compute

| option | verdict |
|---|---|
| Run a window, and undo it | Not built. It is 0.5 ms at least, it works forwards over every follower, and all else waits. |
| Fetch the two-hop neighbourhood, and compute it afresh | Not built. One edge in fifty touches a celebrity, whose row alone is 200,000 gathers on the standard rig, and 25M at full size. |
| **Work backwards from the ids that are read, and start from the hubs' totals** | 38 microseconds in the worker for one edge to a vertex of 50,000 arcs, with decoding, on warm caches. Checking and encoding it takes the client 26. |

Sums are exact integers, so a hub's totals, less some messages and plus others, have the bits of a scan. The overlay calls the dataflow's own `reduce`, `change`, `stage` and `run_update`.
Planning knows nothing of the model, so it is compiled once.

Suspicion does go forwards, but never over a list of more than 16,384 cells. Beyond that a whole level is suspect, and planning computes whatever the read needs.
So with three layers, a giant's follower still takes 0.2 ms. The giant itself needs all its followers' rows, in any design.

| with one new edge at a giant of 2M arcs | reading the follower | reading the giant |
|---|---|---|
| GraphSAGE, 2 layers | 0.22 ms | 0.09 ms |
| GAT, 2 layers | 0.25 ms | 489 ms |
| GraphSAGE, 3 layers | 0.20 ms | refused after 120 ms |

These are single cold calls on a busy machine. `edges` of that giant, with a limit of 1,000, took 1.1 ms, and 8.6 ms with times.

## What to read while a window runs

Rows and short lists are kept as published. Hubs' totals and hashed lists are not.

| option | verdict |
|---|---|
| Answer only between windows | Kept for whatever needs a hashed list. As the only path it would fail: a window takes 14 ms under the base load, and they run back to back near the rated load. |
| An undo log for totals, filled by the deltas' kernel | Not built. It would cost every window something, also where nobody assumes, and put a second protocol into the hottest kernel. |
| **Copy the changed totals after each publication, only while somebody asks** | No cost otherwise. The first such read waits for a window. |

A hub with a self loop is its own neighbour, and only its hashed list says so. That would have sent the commonest read to the slow path. So `Hubs` keeps a bit for it.

**A wrong belief:** that nothing changes between windows. An audit adds up its stripe's totals again in place, so a read beside it could have seen half a sum.
We found that by reading the audit, before any release. An audit now ends the quiet as a window does, and a test reads beside both.

## Where to answer

The read threads are one kernel with no interpreter. Putting overlays there would need a second validator of batches, and code for each sequence of layers' types.
So questions have connections of their own, on the event loop. All runs are `graphtide-lab bench steady --assuming 2000`, for 10 to 20 s, on a machine that others were using.

| change | shares | p50 | p99, ms |
|---|---|---|---|
| the first version | 8 | 2.2 | 31 |
| totals are copied after visitors are let back in, and not before | 3, with the traffic of 8 | 2.9 | 39 |
| a quick read keeps the interpreter lock through its kernels | the same | 2.3 | 17 |
| the same code | 8 | 2.2 | 25 |
| a client gathers overlapping questions for 3 ms, as it does reads | 8 | 5.6 | 61, with the client's own p99 of lateness at 27 |
| the same code, on ten idle cores | 8 | 4.6 | 15 |
| the same code, on shared cores, with 119 writes refused for our own cap on memory | 8 | 5.1 | 16 |

The runs differ in their noise as much as in their code, so the gain of gathering is not established. One more run had all its writes refused by that cap, and a p99 of 9.

We guessed that the tail came from reads which had to wait for a window. They were 0.2% of all, and another 0.6% came during a publication. The tail was a queue: each read gave up the
interpreter lock five times, and beside a window it waited to get it back each time.

Python on the event loop also slows the windows, whose thread needs that lock between kernels. Their mean was 14 ms without `assuming`, and 22 ms with the first version.
In the fourth run above, when other work took five cores' time on the servers' cores, it was 108 ms. On idle cores, with the final code, it was 48 ms, and writes showed after a median of 158 ms in place of 82.
A window rests for twice its cost, and so the next is larger, which probably multiplies a small delay. We did not measure that. Answering on the read threads would remove the cause.

The new kernels add 18 s to a cold compile, measured alone.

## Bounds

A read token may send this. So a plan has room for a fixed number of terms, which bounds its time and its memory together. Quick reads get half of the event loop's time, and
the thread for slow ones may hold up windows for a quarter. One caller's dear reads can still make others' slow reads time out.
