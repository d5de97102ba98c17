# Snapshots that stream

## The problem

A snapshot was a copy of the partition in memory, with both arcs of every edge at 8 bytes each. For all of Kestrelmart that is 122 GB, beside a worker of over 100 GiB.
The copy was of the position at which it began, so a list that was about to change was copied first. At 1.5M updates/s that is every hub in the first window, and about 80% of all lists during one save.
Beginning a copy took a second at that size, by projection. A backup and a resize each made several arrays as long as all the arcs.

The aim was 50 GB, saved in five minutes by a worker that is 80% busy, with no second copy.

## Of which position

| option | |
|---|---|
| Copy a list before it changes, into the stream | Not built. The hubs are about half of the arcs, and all change at once. No bounded queue holds that |
| Fork, and let the kernel copy pages | Not built. Random changes touch every page within seconds, so it is a second copy |
| Save ranges as they are, and replay the log from the start of the save, skipping what each range has seen | Not built. A resize does that, and it needs lists that are not symmetric, and a search of all lists for each removal of a vertex. Every restart would pay for it, and the log would have to span two saves |
| **Save ranges as they are, and append what changes in the ranges that are saved** | Chosen. The snapshot is exact at the position where it ends, so the replay is shorter by the length of a save |

What is appended is what a change *did* to the lists, and not the log's record. So a removal that found nothing, an undirected removal, the removal of a vertex, a split and its undoing all need no code of their own.

The price is that a snapshot may hold what was removed while it was being saved. So the manifest has the position at which it began, and a worker saves again in its next turn even if nothing more is written.

## Which end writes an edge

| option | |
|---|---|
| The source | Half of the changes during a save must be appended, on average |
| The end that is no hub | That changes during a save |
| **The end with the higher number** | Chosen. The stream is always the graph among the vertices passed so far. A change is appended only if both ends have been passed, which is a third of them if numbers are random |

Edges are packed in chunks of 2,048, each field at the width that the chunk needs. Sorting each list and storing gaps would save about 3 bits an edge more, by arithmetic, for a sort of every list. We did not build it.

| shares | bytes an edge | MB a share, with ids, features and 40 s of changes |
|---|---|---|
| 4 | 2.95 | 39.8 |
| 16 | 3.20 | 41.2 |
| 40 | 3.37 | 42.3 |
| 200, projected | 3.7 | 44 |
| 1,000, projected, with 180 s of changes | 3.95 | 47 |

Each doubling of the graph adds a bit. We had planned on 3.5 bytes at full size, and had forgotten the kind and the side. Ids and features are 21.6 MB a share, and are not compressed.

## Numbers that are released

Holding back all sweeps, as the old copy did, would let a slow store make a worker grow. Letting a number change its id within a stream would let a restore need more vertices than the worker ever had.
So only numbers that the stream has named are held back. A vertex is named only if it has an edge or features, so the next save does not hold the same ones.

## The check for damaged memory

The old image was compared with the running checksums once it was whole, in two more passes. Now each arc's term is computed once: as it is read if its other end writes the edge, and otherwise from the piece, *after* that has its own checksum.
That covers the packing too. Pieces are checked once more after storage has taken them. Appended changes are sealed as soon as they are made, and are not read back.

Checksums are kept for runs of 4,096 numbers. The loader numbers hubs together, so one run may hold a tenth of all arcs. So a step may stop within a run, and carries that run's sum forward, with the changes to it.
One list is never divided between steps. A giant is read by all threads, and if its number is high it adds about 4 bytes for each follower to the queue at once.

## Speed

A save reads 4.3 bytes an arc and 72 a vertex, which is 74 GB at full size, or about a second of this machine's memory. So the limit is instructions: about 15 for each arc, and 40 more for each edge that is packed and read back, by a rough count.

These are from `python -m graphtide_lab.micro.snapshots`, once each, **on a machine with a load of 30 to 47 on its 32 cores.** In one run on 20 threads we saw that they had the CPU for only half of the time.

| | save | restore |
|---|---|---|
| 8 shares, one thread | 1.17 s: 5.2 ns an arc to pack, 2.4 to read back, and 140 ns a vertex | 4.5 s, of which 2.7 in the list builder |
| 40 shares, 20 threads, a task in Python for each piece | 2.30 s, in steps of 34 ms | 7.3 s |
| the same, with a few shared kernels for each step, and larger pieces | 1.12 s, in steps of 16 ms | 6.8 s |

We had guessed that tasks of 3 ms would hide the interpreter lock. They did not: a step handed it over about 800 times, by our count. A restore still runs a task for each piece, with few and long calls in each.
Applying a window took 6.7 ms late in a save, against 6.3 without one.

At 1.12 s for 40 shares, a full-size save takes 28 s of the dataflow's time, and a restore of 200 shares 34 s. Both are projections from that busy machine.
A save gets 30 ms after each window, or a tenth of the window's time if that is more. About a third of a step is serial: XXH3, planning, and NumPy on the vertices' numbers.

## Pacing

The pace applies to making pieces, and not to sending them. Changes cannot wait, so a paced sender that is slower than the changes would never finish.
If more changes wait than the queue's size, and its oldest piece has waited 2 s, the save is given up. The time is there because one window may fill the queue of a healthy store.

## Backups, tables and resizes

A backup and a rollout of tables used to restore each partition, apply the log, and take an image. Now a filter of hashed pairs picks out the edges that the appended changes or the log concern, and only those go through a partition.
So removals keep their one implementation. The memory is 10 bytes a vertex, plus the log since the snapshot and a partition of what changed. That is small on a quiet cluster.
**It is not small at 1.5M updates/s:** minutes of such a stream touch most vertices. Dividing that partition by hash, over several passes or on disk, would bound it, and is not built.

A resize no longer keeps its patches in memory to undo early removals. It reads from the graph what a removal is about to take from patches that have already seen it, and puts that back.

## Older formats

Formats 3 to 5 are read whole, as before, turned into pieces in memory, and restored like any other.
