# Loading a graph

Eight shares are 48M edges in no useful order, and each must reach the owners of both its ends. No
process may hold the whole graph, or more than 2 GiB.

## The way in

| way | verdict |
|---|---|
| write the graph through the log | Not built. It puts 1 GB through three fsyncs, and the loaded graph must be position 0. |
| every worker reads all the files and keeps its own part | Not built. The work is the graph's size times the number of workers, and every machine needs the files. |
| **route to scratch files, then build each partition's snapshot 0** | Chosen. |

Workers then have one way to start, from a snapshot, so every `up` exercises recovery. Every row is
checked before anything is uploaded. And the loader uses the dataflow's own `route` and `Partition`,
so it cannot disagree with them about what an edge means. The price is 48 bytes of scratch for each
edge, and that each partition is built twice: here, and again by its worker.

## Figures

Eight shares, until sealed on real stores. Single runs, on a machine that others were using.

| version | cores | time | CPU, user + system | largest process |
|---|---|---|---|---|
| first | 10 | 13.5 s | 63 + 27 s | 918 MB |
| **glibc keeps freed memory** | 10 | 10.2 s | 53 + 19 s | 920 MB |
| and batches of 262,144 rows, not 65,536 | 10 | 9.6 s | 50 + 16 s | 949 MB |
| glibc keeps freed memory | 2, not to itself | 59 s | 58 + 15 s | 948 MB |

The larger batch gained too little to tell from noise, and would be 134 MB with a 128-wide model.

We guessed that reading and routing would be half of the work, and the first progress bar gave them
half. They take 2.4 s of 13.5, so the bar raced to 50% and then stood still for ten seconds. Now each
builder adds to a tally as it goes, and the bar passed its quarters at 2.3, 4.8 and 6.8 s of 10.2.
Building is where to look for more: it fills lists that only a worker needs, and the image drops them.

The first version also waited for running builds before it reported an error or a Ctrl-C. The
processes now watch a pipe from the parent, and end when it closes, whether the parent finished,
failed or was killed.

## On many machines

At 250 shares the files are about 25 GB and the scratch 75 GB, and a machine has one core, 4 GiB and
no shared disk. The loader above could not run anywhere. It was replaced in `13806f4`.

| way | verdict |
|---|---|
| feed the files through the dataflow's own rounds | Not built. It would save building each partition twice. But beyond 32 workers every record crosses the network twice, a giant is found only once its owner is gathering it, and workers would need a second way to start. |
| push records to their owners while reading | Not built. The giants are not known until all have read. |
| **spill locally, agree on the giants, then pull** | Chosen. Each record crosses once, in one connection for each pair: about 1 MB at 250. |

There is one loader: `up` runs up to eight of them over loopback. They talk to a coordinator through
the log's servers by repeating how things stand, so lost messages need no handling.

**Giants.** We first meant each loader to count degrees and report its largest. On paper that is
5,000 candidates from each of 1,000 loaders, since a giant of 131,072 edges has only 131 in each.
Instead each sends a uniform sample of its edges' ends, 1 in 4,096, and whoever has 32 samples is
listed: 24 KB a loader, however the edges are split. Being 18% off costs nothing, as workers list
what was missed. The giants' records are dropped by the loader that holds them, before they leave.

**Sorting instead of building.** The image needs no lists, so we expected sorting to be several
times faster than filling a `Partition`. It was slower: NumPy's `argsort` of 12M ids took 2.2 s where
`sort` takes 0.2 s. Now only values are sorted, and numbers come from the worker's own hash index.
Eight shares on ten cores of a busy machine, three runs each, alternating with the old loader:

| loader | until loaded | loaders' CPU | largest process | all of `up` |
|---|---|---|---|---|
| old, `a506775`, both series | 10.7-11.9 s | 69-79 s | 941-964 MiB | 21.1-26.1 s |
| with `argsort`, `13806f4` | 13.4-14.1 s | 91-92 s | 1,344-1,469 MiB | 23.3-25.2 s |
| **sorting values only** | 9.4-10.8 s | 59-65 s | 1,244-1,358 MiB | 18.7-20.1 s |

The last column also has other changes in it. The new loader takes more memory, since it holds all of
a partition's records at once.

**250 loaders**, with 250 stores and a hundredth of 250 shares, on 14 cores of one machine, took 33 s
for their 62,500 connections. That shows that the coordination holds, and nothing about bytes.

A failure is not recovered from: everyone stops, and the load is run again. Resuming would need the
lost machine's files, and without them it would be a silent loss.

## A crash that only two cores showed

The first run of the whole suite on two cores had one failure: a load that was rightly refused also
printed `Fatal Python error`. A failed load abandons its reading thread, which on a slow machine was still
inside Arrow when the loader's interpreter shut down. `up`'s loaders now end without shutting theirs
down. Our first test for it passed without the fix, since the thread must be where Arrow has called back
into Python. That did not cover `graphtide load`.

So we then removed the cause, and that remedy with it. A loader's threads now look between steps whether the load is over,
and are waited for. So are those that hand out its records. The price is that a failed loader ends only after
the step in hand: a batch, a partition's sort, or up to 30 s if it is talking to a frozen machine.

## One partition of eight shares

One loader builds each partition, so a single large one was built by one thread, from all its records
at once. Now loaders route into up to 32 ranges of each partition, and the builder's threads each
fetch a slice of about a million edges. They number neighbours in one shared index, keep 10 bytes for
each arc, and sort once all the neighbours are known. The snapshots' checksums did not change.

| eight shares on eight cores, single runs | until loaded | all loaders' peak memory |
|---|---|---|
| before, eight partitions | 14.0 s | 9.0 GiB |
| before, one partition | 45.7 s | 6.9 GiB |
| slices, with the index behind a lock: eight, two, and one partition | 12.8, 13.8, 19.3 s | 6.0 GiB, not measured, 6.4 GiB |
| **and only new ids take the lock**: one partition | 14.5-15.1 s | 4.5-4.7 GiB, without shared libraries |

Fetching still keeps only about four of the eight cores busy. We suspect the interpreter lock.

## One partition of 125

On 17 machines of 8 cores, loading took 190 s, and for most of them a loader kept 1.3 to 2 cores busy. At Kestrelmart's size a partition has
twice the neighbours and twice the segments, and every second is paid for on 125 machines. So we timed one loader's part at that size, on six cores: 96M records, with
64M different neighbours, from 1,000 buckets. These are single runs, and the image's checksums did not change.

| | before, s | after, s | what changed |
|---|---|---|---|
| handing out and fetching | 58 | 8 | A bucket's 60 segments, of 40 KB, go as one. They are checked where they arrive, and no longer also as they are read. |
| numbering | 32 | 8 | Two arcs in three bring a new neighbour, so "only new ids take the lock" no longer helped. There are now 16 indexes, each for a range of the scrambled ids. |
| ordering the neighbours | 10.5 | 1.5 | The ranges follow each other, so each is sorted by itself. |
| sorting the arcs | 14 | 0.8 | Segments are joined into parts of 16 MB first. |

It was the interpreter lock. The last row does the same arithmetic as before, in 140 calls instead of 52,000. We had expected reading and routing, which
have one thread, to need more. They take 5 s, and were left alone.

## Afterwards

The sort and the scratch file of records were replaced by [building in bulk](building-in-bulk.md). They were last at `8dc54b33`.
