# The feed of changed embeddings

**The problem.** Users polled `dump` to keep Valkey and a vector index in step. The last layer is mostly computed when it is read, so no worker knows which embeddings have changed. Something has to look at them all, compare each with what was last sent, and notice removals, through faults of every party.

## The design

The consumer holds all state: each vertex's last row, and the position at which it was last looked at. A worker gives *pages* on request, as a chore between windows. A page has the vertices that writes have lately named, and then the next stretch of a sweep by vertex number.

A live vertex keeps its number. So one that a whole sweep has not met was not live at some position of that sweep. That one rule finds all removals: by op 3, by the loss of a last edge, by expiry, during a failover, and while a publisher was down (`held=`). The list of named vertices only makes rows come sooner, so it may overflow or be lost.

These were weighed and not built:

| option | why not |
|---|---|
| Workers keep each consumer's last rows | A second copy of all embeddings for each consumer, which a failover loses. It would save the transfer. |
| A sweep in the order of scrambled ids | Its cursor would hold on any replica. But nothing is stored in that order, so each page would take a pass over all ids. Instead the consumer keeps a cursor for each replica, and a restarted worker begins its sweep again. |
| Repeated dumps | They hold old rows and numbers, write a file, and only one can run. The feed needs no common position. |
| Sweeping through the read threads | It would compete with reads, and liveness is not published to them. |
| Skipping vertices none of whose inputs changed | It would make a sweep under a light load far cheaper, for 4 bytes a vertex. It is the next lever: today one write costs one whole sweep. |

`publish` keeps a marker beside the rows, and each write compares and replaces it. That tells a lost answer (go on), a store that went back (start again) and a second publisher (stop) apart. Kafka has no such write, so it checks where the topic ends.

## Measurements

All are from four cores of a machine that eight other jobs kept at a load of 40 to 100, so rates are low and noisy. CPU times are steadier. **The standard rig was not measured.** `python -m graphtide_lab.micro.feed sweep --model sage-128 --rate R` does that.

A sweep of 600,000 vertices under `sage-128`, with no other load, on a worker whose two cores also ran the log:

| | one page of 8 MiB in flight | four of 4 MiB, and one copy fewer |
|---|---|---|
| the consumer's CPU for a vertex | 2.3 µs, of which 1.3 in the kernel | 1.5 µs, of which 0.15 |
| its page faults in a sweep | 205,000 | 16 to 3,100 |
| the worker's CPU for a vertex, in the chore | 2.3 to 2.6 µs | 2.4 to 3.6 µs |
| the same, elsewhere: mostly its event loop | 1.0 µs | 1.0 to 1.5 µs |
| vertices a second | 184,000 to 205,000 | 102,000 to 229,000 |

The rate did not rise. The chore's threads waited for a core about as long as they ran, so one core's folding was the limit. The change was kept for the consumer's CPU, and because with eight cores the fold shrinks to about 0.4 µs and the stages in a row would be the limit. With the stages overlapped, the slowest is the worker's event loop. That projects to 700,000 a second or more while the chore runs, and half of that if windows take half the time.

With the first version, beside `bench steady --shares 2 --rate 9k` on the same four cores, the worker got 1.02 cores. It swept 52,000 a second, and 100 named vertices came within 0.84 s. The run did not hold, and there was no run without the feed to compare it with.

The named vertices of a window of 200,000 updates, on 2.4M vertices of width 16 and one core, took seven pages:

- The consumer took 353 to 480 ms with a dict from ids to slots, and 83 ms with linear probing in NumPy. The dict had seemed good enough, since a sweep meets ids in the order of their insertion. Text ids still use one.
- The worker spent 104 ms in `np.unique(return_index=True)`, to cut a page at the right entry. Sorting a prefix, and a shorter one if that does not fit, takes 10 ms.

Sinks, in rows of width 128 a second, from one run of `micro.feed sinks`:

| store | new rows | changed rows | its bulk limit |
|---|---|---|---|
| Valkey 9.1 | 96,000 | 127,000 | 304,000: packed `HSET`s with no replies |
| PostgreSQL 18 | 60,000 | 51,000 | 125,000: one binary `COPY` |
| noida-db, for Kafka | 97,000 | 145,000 | 411,000: no headers, and one flush |

We did not profile the gaps. Valkey also runs a script and keeps the set of ids. PostgreSQL writes each row twice, first to a temporary table. Kafka waits for each 4 MiB.

## Bursts of pages

[The first runs on the standard rig](runs/after-the-second-round-of-tuning.md#the-feeds-sweep) swept 106,000 vertices a second. One named vertex took 4.5 s, and two runs of three refused writes and served stale rows.

### The refusals

At a quarter of that size, the first write stalled the worker for 3.7 s, before the feed had begun. It was compiling a kernel of the patches, which the warm-up never ran: its first window took both of its batches. That run also refused 715 writes, and was above the scaled load.
With the kernels compiled and at the scaled load, the same code refused nothing, with the feed. The stall needs a cold cache of kernels, so it fits the rig's first run. **We did not find the cause in its third run,** in which the host took 4.5 s of CPU.

A sweep evicts nothing that reads or windows have cached. It has its own reader, with no memo, and its reads count as no use.

### The named vertices

75,000 updates name about 140,000 vertices a second, so they are over half of the rows. Four things held them up.

| cause | mend |
|---|---|
| A consumer asked for another page only once it had taken one. So a window was followed by four pages, and then by the consumer's pace for as long as the chores lasted. | Each reply is followed by a request at once, up to 64 MiB. The consumer works on during the next window. |
| After a window, only waiting requests were answered, in half of the chores' time. A snapshot, or a log that was ahead, left no later turn. | While named vertices are left, the worker waits for the next request. They get all of that time, or half beside a snapshot or a dump. |
| A page was cut to the time that was left, down to 5 ms. Its fixed cost then counted against its cells, so pages shrank just when time was short. | Every page may take 30 ms. What it overruns is not taken from a snapshot. |
| A slow consumer had four pages of the sweep before each named vertex. | It has as many as it takes in 0.5 s, and at least one. |

The worker also sent a page in copies of 64 KiB, and now sends it whole.

These are single runs of 30 s, on 2 shares at 19,000 updates a second, with pages of 1 MiB. The worker's two threads shared three cores with the log, and the machine's load was 40 to 100. No answers were checked, and **no change was timed alone.**

| | swept a second | all rows a second | latest named vertex, s | the event loop's whole CPU for a row, µs |
|---|---|---|---|---|
| before | 20,000 | 53,000 | 1.12 | 3.4 |
| after, with a snapshot in the run | 36,000 | 69,000 | 0.94 | 2.6 |
| after, earlier and on a quieter machine | 83,000 | 116,000 | 1.02 | 1.5 |

One run of `micro.feed sweep --model sage-128 --shares 1 --cores 2 --rate 19k --seconds 30` had whole pages and the oracle. It met every limit and swept 125,000 vertices a second. The latest of 98 named vertices took 0.71 s. **The standard rig has not run since.**

### What a row costs

| at width 128, on a Zen 5 | µs |
|---|---|
| choosing it, on the dataflow's thread alone: swept, named | 0.05, 0.18 |
| the whole chore's CPU, two thirds of it in the fold | 3.1 to 3.9 |
| the fold's limit, counted: 20 rows of 8 lines at 3.5 ns, and 32,768 multiply-adds at 60 in a nanosecond | 1.1 |
| the consumer's comparison: unmoved, moved, moved and scattered, new | 0.18, 0.24, 0.41, 0.74 |

The target needs about 420,000 rows a second with the named ones, which is 1.3 to 1.6 cores. Chores get at most half of the time, so their threads must keep three cores busy.
The fold is that of reads. Folding beside the next window would lift the half, and mend [the wait of named vertices when no time is spare](bugs/named_vertices_wait_for_spare_time.md).
