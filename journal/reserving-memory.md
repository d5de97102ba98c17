# Reserving memory for what was admitted

## The problem

[Admission by memory](admitting-by-memory.md) stopped growth at 80% of a worker's limit, and trusted the other fifth to hold
everything else. Three cases showed that it does not. A watchdog killed the worker at exactly its `--memory-limit`.

| graph | what happened | cause |
|---|---|---|
| 7.6M edges in dense groups, under 1 GiB | One crash became a crash loop: 16 kills in 90 s. | A restart listed every arc between hubs at once. |
| One vertex with 430,000 followers, 256 hidden columns, at 74% of 2 GiB | Each of three writes of one row killed the worker. | Every follower's hidden row was copied to the undo log. |
| [14M edges in short lists](removing-many-vertices.md#removing-every-vertex) | Removing 3% of them took a worker from 78% to 101%. | Every short list was copied, for the readers. |

A fourth came from counting a tenth of the limit as freed whenever arcs had gone, even if they were copies of one edge.

No fixed fraction can be right: the second case needs 40%, and a large cluster's workers cannot spare that. The rule that we
wanted is that whatever was admitted survives its dearest window, a restart, a snapshot and a dump.

## What is sliced

We read the window, the restart and both copies for every array that grows with the graph. These now work on 131,072 arcs
for each core at a time, or on 4 MB of features:

- finding the links between hubs, in a restart or when many vertices become hubs or stop being hubs;
- removing a vertex, or splitting one. Removals were sliced between vertices, but one giant was one slice;
- listing the rows that a new worker needs;
- clearing removed vertices' features, and looking for isolated vertices that have some.

A dump held up to three copies of the embeddings: the last dump's, its own, and its own without padding. It now holds one.

The pool of lists now splits a larger free block when it has none of the right size. Before, lists that shrank together each
took a new block of every smaller size, which could double the pool. Blocks are not joined again. A split makes blocks
only of sizes of which none is free, so the pool has at most one more of each size than was ever in use.

## What is reserved

`dataflow/reserve.py` works out the rest from counts that the worker keeps: undo logs for every hidden row, a new block for
every short list, the two copies, and the window's arrays. Growth stops when the resident memory and the reserve come to 95%.

The difficulty is not to count anything twice, since a busy worker already holds much of this.

| already held | how we know |
|---|---|
| undo slots | the most that any window has used |
| free blocks | the allocators count blocks in use and free, by size |
| what glibc keeps of earlier copies and windows | the heap's resident size, from `smaps`, less `mallinfo2`'s allocated bytes |
| a snapshot's or dump's copy that is alive | its arrays' sizes |

The third replaced four rules for when to call `malloc_trim`, with one: near the limit, when the heap keeps more than the
reserve would use. Removals now make room because the reserve shrinks, and nothing is taken on trust.

Reading the code also showed two prices that were not upper bounds.

- **A full table doubles.** One edge can cost a giant twice its table, and one edge for each of many full lists triples the
  pool. Each table is now an item with a cost and a number of additions that it takes to get there, and room is what the dearest
  choice of items allows: a fractional knapsack. So room shrinks as a giant nears a doubling that would not fit, and ends just before it.
- **Rows of zeros took no memory until they were written,** and then a huge page at a time. So features for a thousand existing
  vertices could cost the whole array. Rows are now written when they are made.

## The options

Only the last was built.

| | |
|---|---|
| Keep back a larger fraction | Half would be needed for wide models, and would refuse every worker of a large cluster. |
| Price each write by what it reaches | The sequencer does not have the graph, and removals must not be refused. |
| Cut a dear window short | One batch is atomic, and one row can be dear. |
| Stop answering reads when the undo log is full, and finish the window without one | It needs no reserve for rows or lists. But deltas and the exchange use the old rows too, and reads would wait for the longest windows. It is the way to close the gap below. |
| **Slice what can be, and reserve for the rest** | |

## Large clusters, and a gap

This gap [has since been closed](bugs/two_cases_were_beyond_the_reserve.md).

A worker among hundreds has 20 to 30 mirrors for each vertex that it owns. `benchmarks/one_of_many.py --workers 930` gave 9.3M
mirrors, and a full undo log for them is 640 MiB. With it, that worker would need 3.6 GiB, which is all that a machine of 4 GiB has to give.
So with more than 16 workers the reserve is for ten changed rows for each owned vertex. In that benchmark, a window in which all five celebrities change has 9.5.
**A window that changes more than that can cost a nearly full worker a restart.**

These are on paper, in GiB. The last row starts from that benchmark's count of mirrors.

| a worker | resident | undo logs | lists | copies and window, beyond the heap's | in all | of a limit of |
|---|---|---|---|---|---|---|
| 8 cores, one of 125, about 57M mirrors | 12 to 20 | 1.8 | 1.7 | 1.8 | 17 to 25 | 31: 56% to 82% |
| 1 core, one of 930 | 2.0 | 0.25 | 0.22 | 0.22 | 2.7 | 3.5: 77% |
| the same, with 9.3M mirrors | 2.45 | 0.25 | 0.22 | 0.22 | 3.1 | 3.5: 90% |

## Measurements

The first case above now recovers with no kill, and holds 6.8M edges. The second is refused at 270,000 followers, and its three writes peak at 77%.

`python -m benchmarks.fill` fills a real cluster until it refuses, for seven shapes, four models and one to three workers.
Then it makes the dearest windows that it can while a dump is held, kills a worker, and removes everything.

The limit was 1 GiB for a worker of one core, and 1.5 GiB for one of two. We ran 24 seeds, each once: 16 before the exchange
became a pipeline, and 8 after. **No worker took more than 75% of its limit.** The highest peak of each run lay between 48% and 75%.
We ran five of them on the old code too, and all five went over.

| seed | shape | widths | workers × cores | old: accepted | peak | new: accepted | peak |
|---|---|---|---|---|---|---|---|
| 0 | one giant | 16, 16, 16 | 1 × 1 | 2.05M | **122%** | 0.92M | 68% |
| 14 | one giant | 128, 128, 128 | 3 × 1 | 0.47M | **104%** | 0.20M | 64% |
| 7 | one giant | 8, 40, 250 | 1 × 2 | 3.40M | **582%** | 0.53M | 74% |
| 3 | isolated vertices | 8, 40, 250 | 1 × 1 | 1.63M | **410%** | 0.32M | 74% |
| 15 | short lists | 8, 40, 250 | 1 × 1 | 9.01M | **183%** | 3.60M | 70% |

**What it costs.** Under so small a limit, these graphs are less than half as large as before. About a fifth of the limit is never used in
the sweep. That is the size of the 200 MB kept for routing a full window of removals, which comes from an earlier estimate of ten times
the batches' size, and could probably be halved. It matters less as the limit grows. Room is also priced as if every short list were full,
so with wide models large batches are refused early: some fills ended at 84 to 90%, with a batch of 5,000.

The sweep does not cover a resize, more than three workers, or a real cgroup.

**Speed.** `benchmarks/dataflow.py` ran `celebrity` at 400,000 updates/s on four shared cores, old and new by turns. It includes the generator's memory.

| width, shares | runs of each | CPU for a window, ms: old | new | peak, MiB: old | new |
|---|---|---|---|---|---|
| 16, 8 | 3 | 859 to 944 | 844 to 874 | 4,546 | 4,536 |
| 64, 8 | 2 | 2,741 to 3,011 | 2,528 to 2,943 | 7,515 | 7,501 |
| 128, 4 | 2 | 4,159 to 4,487 | 4,291 to 4,586 | 7,315 | 7,282 |

The reserve is only counted, so it takes no memory. Measuring those workers, with 23,000 to 71,000 hubs, took 11 to 21 ms: half for
the hubs, half for `smaps`, and 0.3 ms for `mallinfo2`. Four times a second that is up to 8% of a core. So a worker that is dear
to measure and is not near its limit now does so only once a second.

## In real cgroups

After [windows were bounded by what a worker receives](bugs/removals_at_one_vertex_exceed_the_memory_limit.md), each worker was put in a cgroup of version 1,
with no `--memory-limit`. Each run had churn, a fill of up to 30 s, the dearest windows above, and backlogs of the largest batches of removals:
at one vertex, spread out, and of vertices. Then one worker was killed, and everything was removed. In all but the two runs with attributes, the restart
replayed the whole history. Each ran once. **The kernel killed no worker.**

| model | shape | workers × cores | limit, MiB | counted as full, after the fill | highest peak | counted as full, once emptied |
|---|---|---|---|---|---|---|
| the stand-in | pairs | 1 × 1 | 1,024 | 94% | 68% | 64% |
| the stand-in | pairs | 1 × 12 | 1,024 | 95% | 78% | 71% |
| the stand-in | one giant | 4 × 1 | 600 | 95% | 95% | 74% |
| widths 16, 256, 256, 16 | one giant | 2 × 1 | 1,024 | 94% | 85% | 75% |
| widths 512, 16, 250 | isolated vertices | 1 × 1 | 1,024 | 94% | 77% | 75% |
| 60 relations | linked hubs | 1 × 1 | 1,024 | 94% | 94% | 74% |
| 9 attributes | short lists | 3 × 1 | 1,024 | 88% | 74% | 81% |
| 64 attributes | skewed | 2 × 1 | 1,024 | 85% | 79% | 76% |
| GATv2 | linked hubs | 1 × 2 | 1,024 | 64% | 62% | 57% |
| mean, std and max | lists in step | 2 × 1 | 700 | 77% | 75% | 78% |

An emptied worker is now below the warning, where it used to count as up to 99% full. Just after a large window, a full worker counted as up to 110%.
No run had types, more than four workers, or cgroups of version 2.

## Wrong guesses

- We took the undo log for the only thing that a fixed fraction missed. The doublings and the unwritten rows came from reading the code.
- We expected the undo log to be the largest gap. With wide embeddings it was the dump, at four to five times the limit.
- We expected a worker of 930 to have room for a full undo log. It has not.
