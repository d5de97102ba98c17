# Refusing writes before memory runs out

[A reserve](reserving-memory.md) has since replaced the fixed fifth, the trust in removals and the rules for trimming that are described here.

## The problem

Nothing admitted writes by memory. With a watchdog that killed workers at 800 MiB, the log acknowledged
14.9M more edges after the first kill. No worker could ever apply them, removals were refused because the backlog
was full, and `status` said "catching up". An acknowledged write cannot be taken back, so the only cure is
to refuse it first.

## What an edge costs

Two workers and the stand-in model, on a shared machine. Peaks are the kernel's `VmHWM` of the fuller worker,
which takes 180 MiB when it is empty. The scripts are in `8e483df`.

| edges | width | batch | peak, MiB | bytes for each edge | peak of a restarted worker |
|---|---|---|---|---|---|
| 1.2M, between new vertices | 16 | 20,000 | 1,343 | 1,018 | 1,547 |
| the same | 16 | 400,000 | 1,493 | 1,060 | 1,545 |
| 2M, from new vertices to one | 16 | 100,000 | 1,454 | 663 | 1,582 |
| 15M, among 300,000 vertices | 16 | 100,000 | 1,199 | 71 | 917 |
| 250,000, between new vertices | 128 | 50,000 | 1,835 | 6,630 | 2,103 |

An edge is 18 bytes in the log. So the 128 MiB for each worker that an outage allows can need 15 GB, and one batch
of 400,000 took 450 MiB. A recovery needed up to 15% more than the worker had before. [A soak](memory-over-hours.md) had
shown 17%.

## The options

| | why not |
|---|---|
| Close admission when a worker passes a threshold | The backlog and even one batch can be larger than any margin, as above. A dead worker reports nothing. |
| Learn the cost of an edge from recent growth | It ranges from 71 to 1,060 bytes with what writers send, and they can change that between two batches. |
| Add up the sizes of the dataflow's arrays | It misses the allocator and temporary arrays, and has to follow every change to the data structures. |
| Let the client say whether its write grows the graph | The sequencer already has the bytes, and need not trust anyone. Counting takes 9 µs for a record batch of five small batches, and 0.8 ms for 7 MB. |

These were ruled out by the figures, and not built.

## What we chose

Credit-based flow control. Each worker measures its memory, and turns what is left below 80% into a number of
*additions*, each priced at its worst: 1,504 bytes for each end at width 16. It sends that number, with
the position at which it was measured, in the probes that it sends anyway. The sequencer subtracts all that it has
admitted since that position. The price need only be an upper bound: too high a price slows writes near the limit,
and does not lower the size that the graph can reach.

- The room that is left is in every cut. So it outlives both the workers and the sequencer.
- A recovering worker reports no room, because it is smaller than it will be.
- Every answer carries the room, so a client does not upload a batch that cannot fit. Otherwise refused writes would fill the log.
- The hard limits of a partition go through the same number.
- The sequencer counts a worker's restarts since its replica last caught up. Three are a crash loop. That needs no clock
  and no supervisor, which a container's OOM kill may take with it. A worker that does catch up between its deaths is not named.

Reading the limit takes 0.2 ms, four times a second. Counting the workers that share it takes 14 ms among 480 processes, every 10 s.

## With a limit of 1,000 MiB

Batches of 20,000 were written until they were refused. Then one worker was killed, half the edges were removed, and
writing began again. Figures are the peak so far, in MiB.

| edges | accepted | when refused | after the recovery | after the removals | accepted again | peak then |
|---|---|---|---|---|---|---|
| between new vertices | 600,000 | 776 | 868 | 868 | 140,000 | 877 |
| among 300,000 vertices | 8.5M | 773 | 749 | 848 | 3.46M | 850 |

The watchdog's run, with `--memory-limit 800MiB`, was refused at 400,000 edges, and nothing was killed. Where the workers
cannot know of the watchdog they still crash, and `status` names the loop. Growth then stopped 6.55M edges after the first kill.

## What failed, and wrong guesses

- **We expected removals to make room. They used it up.** Removing half the edges took a worker from 772 to 955 MiB: large
  windows need temporary arrays, and we have glibc keep those. Now a worker near its limit calls `malloc_trim` when a run of
  removals ends.
- **That was not enough either,** since the pools keep freed blocks for reuse. A worker now counts the share of its arcs that are gone as
  free, up to a tenth of its limit. With a twentieth, the dense graph took no edge after half had been removed. If the memory is not
  reused after all, the worst that follows is a restart, into a smaller graph.
- **A resize from one full worker to two left each at 66-78%,** and once refused the next write. Some 50 MiB of that was left
  over from cutting the old snapshot and saving the first new one, so that is now given back too. Doing so after every
  start let a growing worker take more, and its recovery then reached 491 MiB of 500.
- **That was not the cause.** The test failed again. A worker that grew faster than it took snapshots had never made a copy of its
  full size, and so stopped at 80% without one, and then stood at 88-92%. The next copy now counts as taken. And a copy made in slices
  referred to itself, and stayed in memory until the collector ran. In six runs since, the two new workers stood at 68-73%, and the
  highest peak was 88%.
- **A replay also left memory behind,** as the independent check found: a restarted worker refused every addition for a minute, until the
  run ended. Now that the copy is counted, it is safe to trim after every recovery near the limit. In a small reproduction that took the
  restarted worker from 296 MiB to 233, where it had held 208 before.
- **Removing every vertex in one batch** took 90 bytes for each arc. They are now taken out 65,536 arcs at a time, but the window
  still lists every arc that went. For all of a full graph of 8.9M edges, the peak was 1,053 MiB: **over the limit**. The window no
  longer lists them, and [the peak has another cause now](removing-many-vertices.md#removing-every-vertex).

## What it costs

A fifth of the memory is kept back. The fullest machine of [our largest run](runs/many-machines.md#why-it-does-not-hold) used 96% of its own, and
would now be refused. That run needs larger machines, or a `--memory-limit` above what they have.

The code for cgroups is tested on copies of the kernel's files. It has since been [run in real ones](reserving-memory.md#in-real-cgroups).
