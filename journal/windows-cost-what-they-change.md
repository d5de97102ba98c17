# A window costs what it changes

## The problem

At 64 shares on 32 cores a window took about 190 ms, where the C yardstick took 13 to 16, and the two layers were about 85% of it.
At 8 shares on 4 cores they took 29.5 of 38.6 ms, and the window kept only 2.3 cores busy. Reading the code showed why:

- Each layer made and walked several arrays of all hubs in NumPy, and publishing copied every hub's embedding. Projected for 2.8M hubs, a window with one edge took 230 ms.
- Every shard looked at every delta, twice: to count and to apply. So that work grew with the cores.
- Each changed row's list was walked twice, to count and to list, with a byte of `flags` fetched for each arc.
- Room for deltas on 4% of all hubs' arcs was allocated in each window. Beyond that every hub was scanned, which one celebrity's features caused.
- One thread walked a giant's list.

## The roofline

A window at 64 shares has 0.26M changed rows, 10.5M gathers and 2M deltas. A gather is one cache line. A delta is two lines of the sender's, and three of the hub's that
are often cached. That is about 18M lines, or 1.2 GB. The arithmetic is small beside that, so the aims were to fetch no other line, and to have many fetches in flight.

## The design

| | |
|---|---|
| `kernels/queues.py` | A sender sorts up to 16,384 items by owner in its cache, and writes them as one run. An owner reads its part of each run. |
| `graph/adjacency/walks.py` | Short lists are claimed by the list, and hashed ones by the block, in a second pass that is skipped when there are none. |
| `operators/deltas.py` | One walk queues the deltas. At 2^18 for each core the owners apply them, and the walk goes on. There are up to 256 owners, which threads claim. |
| `operators/hub_marks.py` | A stamp for each hub only removes repeats. The lists of due and lost hubs are made as deltas arrive. |
| `operators/hub_outputs.py` | Two rows and a version for each hub. Publishing raises a number. |
| `operators/reach.py` | A lone worker marks a bitmap without looking at flags, and computes touched and reached vertices in one sorted pass. |
| `graph/rows.py` | Undo memory beyond 32 MiB a core is given back by the first smaller window. A start touches undo for 1/32 of the rows, and not for all. |

## What each change gained

The machine was shared with seven other jobs, and each figure is one run's median of nine windows. Windows are `steady`.

| change | measured on | before | after |
|---|---|---|---|
| all of the design, with the new aggregators and the native `Pool.share` of the same day | both layers, 8 shares, 4 cores | 29.5 ms | 13.5 ms |
| `count += is_member` in place of `at += width * is_member` | queueing a delta, 8 shares | 27.2 ns | 11.7 ns |
| prefetching the bits for 512 arcs before sifting them, and likewise slots and marks | queueing and applying a celebrity's 21M deltas, 64 shares | 2.1 s of CPU, under `perf` and on a busier machine | 0.89 s |

The first row could not be taken apart, since the three landed within minutes and depend on each other's interfaces.

At 64 shares on 4 cores, minutes apart:

| ms | the engine | the yardstick, `64 0.5 257 257 1` |
|---|---|---|
| a whole window | 76 | 59 |
| the layers | 60 | 47 |
| of which the last layer's deltas | 25 | 14 |
| of which the hubs' embeddings | 4 | it computes none |
| a window with one celebrity's features | 437 | 296 |

Later the two alternated three times, at that size. The engine's first run overlapped the end of the test suite, and was the one whose answers were checked: none of 10,012 was wrong.

| ms | the engine | the yardstick |
|---|---|---|
| the median window | 156, 82, 73 | 63, 52, 60 |
| one celebrity | 899, 455, 373 | 327, 252, 283 |

A window with one edge, between a random vertex and a hub, took 0.52 ms at 64 shares on 2 cores (the median of 100). The layers were 0.08 ms of that, and publishing 0.12.

Sharded workers did not slow down. In `micro.one_of_many --workers 16`, a window took 23 ms of CPU where 0.2.0 took 29, and with `--celebrities 2` 126 where it took 171. These are single runs, with all of that day's changes.

## Options

- **Deltas of 8 bytes,** as in the yardstick. They have no room for a tag, copies or attributes, and need old and new rows copied side by side. On paper that copy moves
  as many lines as 8 more bytes in each delta do, and more where a row has one hub to go to, as mirrors have. Deltas are 16 bytes. Not built, so not measured. The yardstick's
  deltas are still nearly twice as fast, and its adjacent pair of rows is one likely reason.
- **A linked queue of chunks for each sender and owner.** It saves the local sort, but wastes half a chunk for each pair, and cannot be read twice. Lists need that, to go on after they have made room. Not built.
- **Counting each hub's deltas,** to scan those with too many. It needs all deltas before any is applied, so it cannot be sliced. It went. The case that matters is foretold instead:
  a hub with over 4,096 arcs whose own row changed in the layer before is scanned, by all threads. Otherwise one owner would get 9% of a celebrity's deltas.
- **Dense passes** stay, but begin at 20% of the hubs' sources and not at 4%. Three celebrities change 23% of the rows. At 24 shares on 4 busy cores that window took 462 ms by deltas, and 419 ms by scans.
  The factors for wide rows and for attention were set to keep their thresholds near or above the old ones, and were not measured.
- **First-layer state from 64 arcs.** The yardstick at `64 0.5 64 257 1` took 51 ms in place of 59, with half the gathers, and 0.2 GiB more. One threshold for both layers (`hub_order=6`) doubled
  the engine's window, from 35 to 72 ms at 24 shares. A threshold for the first layer alone was not built: it would take about 6 MiB a share, and the worker had none to spare.
  Deltas need only a `HubSet`, and already serve short lists, since a split vertex may have one. `Hubs` would have to give out slots for each layer apart.

## Wrong guesses

- Queueing was first 36 ns a delta, and the guess was that the host forbids speculative store bypass. A small C program showed that it does not. `perf` showed that LLVM had
  turned the multiplication by a boolean into a branch, which was wrong for nearly half of the arcs.
- The guess that the processor would overlap the bitmap's misses by itself was wrong too. At 64 shares a third of a push's time was on that one load.
- On a shared machine the yardstick's OpenMP barriers spin through whole time slices: 88 ms in place of 8.8. `OMP_WAIT_POLICY=passive` shows its true speed there.

## What still grows with the graph

- A worker with peers looks at all of its hubs after each window, for vertices to split (`VertexCuts.survey`). A lone worker does not.
- Each layer's undo log keeps 4 bytes for every vertex.
