# The latest k arcs, as a second family of lists

## The problem

With `Keep(latest=k)`, a vertex aggregates only its k latest arcs of each type, and older ones count again when newer ones go. The engine leaned on three things that this breaks.

- Lists were symmetric: one list served to gather a vertex's messages, and to push its changes. Now an edge may count at one end only.
- A hub's leaves are in no order of time, so its next arc cannot be looked up.
- No worker has all the arcs of a split vertex.

## The roofline

The target is 100,000 updates/s at width 128 and k = 20. We counted this before building anything.

- 12,000 vertices get new features each second. A vertex has 40 stored arcs on average, and about 19 that count.
- 88,000 edges come or go. Each addition changes both ends, and a removal changes about one.
- So about 360,000 first-layer rows are computed each second, from 7M gathered rows. Each takes 49,000 multiplications in float64, and 160 cache lines.

We guessed 7 µs for a row, which would be 2.5 cores. It takes 2.1 µs, and there are 380,000 outputs and 6.3M gathers.

## The options

| | |
|---|---|
| Operators filter each list as they read it | Every fold, for every read, would choose among all of a vertex's cells. A delta cannot be filtered by cell at all: of three equal copies, two may count. Not built |
| Keep the symmetry, and mark the arcs that do not count as carrying no message, as a directed model's are | A celebrity would still list every follower at whom it counts. Its k arcs turn over in each window, so it would keep losing maxima, and each loss searches that list. Not built |
| No state, and k gathers whenever a vertex is reached | Right for small k, and it is what happens to every vertex but hubs. It cannot be the whole design: a dict of `Keep` may leave a giant's other types unlimited, and k may be large. Those need deltas |
| Lists of the arcs that count, and their reverses too | Operators need no change at all. It is a third copy of each counted arc, and twice the changes to lists. Not built |
| **Lists of the arcs that count, and reverses only of those into hubs** | Chosen |

The stored lists stay as they were, so snapshots, loading, resizing, routing and expiry know nothing of `latest`, and a rollout can change k. Operators gather from the counted lists, and get their changes as arcs that came or went.
Only two places ask whom a change reaches. Deltas walk the reverses. `Reach` walks the stored list, and looks each arc up in its receiver's counted list.

A vertex with a long stored list stays a hub, though it has only k arcs that count. It costs about a tenth of the window, and keeps the finding, splitting and pacing of giants as they were.
At width 128 a hub used to begin at 64 arcs, because long folds are dear. No fold is long now, so it begins at 256.

## What each step gained

`graphtide-lab windows steady --shares 2 --rate 100k --window 0.1 --cores 1 --seed 1 --latest K`, once each, on a busy machine. A window has 10,000 updates.

**Looking arcs up in `Reach`,** at width 128 and k = 20. Without it, every stored neighbour is computed, and comes out the same. We had expected to save 45% of the outputs, and saved 22%.
We suppose that the median window draws few of the large vertices that make up the mean degree. The look-ups cost 4 ms.

| | outputs | rows gathered | window, ms |
|---|---|---|---|
| without | 48,358 | 843,000 | 160 |
| with | 37,724 | 630,000 | 143 |

**Hubs from 256 arcs,** at width 128 and k = 20, on 8 shares. A hub's embedding is computed in each window that changes it, read or not. So fewer hubs make windows cheaper and reads dearer:
at the standard rig's rates, they save 0.9 cores and cost 0.2.

| hubs from | outputs | deltas | window, ms of CPU | a read, ns an id | MiB a share |
|---|---|---|---|---|---|
| 64 | 73,256 | 58,652 | 269 | 1,493 | 769 |
| 256 | 44,074 | 17,748 | 175 | 2,090 | 638 |

**Choosing without sorting,** at width 16. A vertex whose stored list has changed chooses again, and only the difference is applied. The first version (`f5a3a77a`) sorted the old arcs and the new, and merged them.
The second keeps a heap, and finds the difference with a hash table. These are milliseconds of choosing in a window. In the second's worse run, everything else was slower too.

| k | sorting | heap and hash |
|---|---|---|
| 20 | 21 | 18, 22 |
| 200 | 76 | 38, 73 |
| 1,000 | 256 | 65 |

That is still about 1 µs for a vertex at k = 20, and at width 16 it is the dearest kernel. Following each change by itself would cost O(log k), with a heap kept for every vertex. At width 128 that could save a seventh at most, so it was not built.

## On a real cluster

`graphtide-lab bench steady --width 128 --latest 20 --rate 100k`, with 320,000 ids read each second, a worker of 8 cores, and 10 cores for all servers. Other work used the same cores in every run, and no checked row was wrong in any.
**No run on the standard rig has had its cores to itself, so the target is not yet shown.** In both, the load generator was late itself.

| shares, seconds | hubs from | the worker's cores | cores lost to others | acknowledgement p99, ms | read p99, ms | reads with no stale row | holds |
|---|---|---|---|---|---|---|---|
| 8, 60 | 64 | 3.6 | 3.1 | 1,936 | 89 | 94% | no |
| 8, 60 | 256 | 2.8 | 4.4 | 4,835, and 2,474 writes refused | 847 | 81% | no |
| 1, 15, at a higher priority | 256 | 2.1 | 3.8 | 32 | 9 | 100% | yes |

## A giant's next arc

| | |
|---|---|
| Scan the list when a counted arc goes | Random removals cost k cells each, on average. But whoever follows a celebrity and thinks better of it causes a scan |
| Keep all of a hub's arcs in order of time | A second copy of every giant, in a new container, with a second cache miss for each change. Not built |
| **A shortlist of the latest 2k + 2√n, and a scan when that runs out** | Chosen. It is an ordinary list, and arcs that are pushed out of the k stay in it |

A vertex with 8M arcs lost its 100 latest in each of 200 windows, on one thread. Choosing and publishing took a median of 1.3 ms. Three windows scanned it, in 59 to 67 ms.
Then it got a million arcs of one time in one window, where every comparison is a tie. Storing them took 720 ms, shortlist included, and choosing 178 ms. One thread does such a scan, which would be about 0.2 s at 25M arcs.

## Split vertices

Sending every part's latest k to all workers takes one round, and grows with the square of their number. Instead each changed part is offered to the owner, who answers with *how many* of each worker's arcs count.
A number is simpler than a cut-off arc: a part then chooses like any other vertex, with another k. It costs two rounds in each window, and only while some vertex is split.
[One bug](bugs/shortlist_made_before_the_first_choice.md) came of that.

A changed row still goes to every worker that stores one of its arcs, since a cold arc may count again at any time. Sending it only then would need a round of requests in each layer.

## Models that aggregate at both ends

The reference filters an `edge_index` by its receivers, and then calls the model. If that model also aggregates at the senders, as `ChebConv` does for its degrees, a vertex would need to know at how many others it counts.
That has no bound, and on a sharded replica it is another worker's decision. A program cannot even say it: for undirected edges, both degrees are the same operation.
So `export` traces the model once more, with each list as a directed one, and refuses it if both ends occur. A numerical trial alone would miss a degree that is clamped. Of the 42 baselines that take an `edge_index`, only `ChebConv` is refused, and the other 41 equal PyG under churn.
