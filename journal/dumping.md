# Dumping every embedding at one position

## The problem

Most embeddings are never stored: the last layer is folded when a vertex is read, from a view that
the next window replaces. A dump has to fold all of them from **one** view on every worker, while the
stream goes on, without reads turning stale, and without any process holding the result.

## Options

Only the last was built. The figures beside the others are estimates.

| | why not |
|---|---|
| Read every id through the client | Nobody knows the ids, and the rows would be of hundreds of positions. |
| Compute from snapshots and the log | It costs the workers nothing. But the first layer of every neighbour is needed, so it is a second engine, for every model, on one machine. `backup` and a throwaway cluster give the same with no new code. |
| Copy while the stream runs, then patch what changed | One edge on a celebrity changes a third of all embeddings, so the patch is the whole job. |
| `fork` at the position, and fold in the child | A dense window rewrites every row, so copy-on-write could double a worker that has 3 of its machine's 4 GiB. |
| Copy the view, and fold it in the background | Lists and mirrors are 250 MB or more, against 22 MB of embeddings, and the copy is a pause too. |
| **Pause between two windows, and fold** | It costs one pause, and 72 bytes a vertex until they are fetched. |

The fold then moved [beside the next window](chores-in-slices.md#dumps-a-miss), and is now [made in slices](#in-slices-so-that-no-read-is-marked).

## Agreeing on the position

We first meant to put a mark in the log, as audits do. That changes the log's format, and pauses every
replica. But no particular position is wanted, only a common one, and the workers of a replica already
agree on each window. So the command gives one worker a dump id, the dump id rides in the agreement as
one more number, and after that window all of them copy. The dataflow gained three lines and a method.

A recovery can split a replica over two positions. Each piece therefore names its position, and the
command begins again, on the next replica, if two differ or a worker is lost with its copy.

Pieces of 512 KB go over the log's connection. That passes them through a log node, but needs no new
port, credentials or encryption.

## Measured

Eight workers on a core each, 2.4M vertices, 48M edges, 320,000 ids read a second; three dumps a run.

| | flash sales, 12,000 updates/s | steady, 120,000 updates/s |
|---|---|---|
| a worker's pause | 0.39 to 0.97 s, median 0.53 | 0.38 to 0.69 s, median 0.52 |
| the slowest write to become visible | 1.16 s | 1.46 s |
| stale reads | 0 | 0 |
| the whole command, for 183 MB | 3.6 to 4.4 s, peaking at 210 MB | 4.8 to 5.0 s |

We had guessed 0.35 s for the pause, from the cost of a fold. That forgot that reads take half the
core, and come first. With up to half the 2 s gone in a pause, a replica that is already behind
would turn stale, so a worker now refuses to begin while it is more than 0.8 s behind. The
second run had that rule.

## In slices, so that no read is marked

Beside the next window, a dump still had to end before that window could be published. With wide rows or busy cores, that marked reads.

| | |
|---|---|
| Keep the whole view for several windows | Every writer would fill two undo logs, and lists would need a third version. |
| Refuse a dump that would take too long | A large worker could never be dumped. |
| **Keep only the rows that change, and fold a vertex before its list does** | Built. The old rows are copied from the undo log once in each window, so writers know nothing of it. |

A worker now folds for 0.1 s after each window. The threads of the lowest priority are gone, and with them the use of idle time within a window.
These are two dumps during 50 s of `steady`, on one worker of 4 cores with 1.2M vertices of width 128. The commands shared those cores. One run each:

| | before | now |
|---|---|---|
| the slowest write to become visible | 2.07 s | 1.16 s |
| reads with a stale row | 100 | 0 |
| the whole command | 9.5 and 9.6 s | 9.7 and 10.6 s |

The price is memory, which is reserved: a copy of the last layer's rows, but at most four for each owned vertex. On paper that is 114 MB for one worker of 930, and
0.8 GB for one of 125. With half of it used, the worker finishes at once. If one window would overflow it, the worker gives the dump up.

## By time, and of one type

One `dump --type item` of a GAT of width 128, with 1M vertices, marked 74% of reads and got writes refused. One window spent 4.4 s in it. It had three causes:

| cause | now |
|---|---|
| The workers folded every type, and the command threw four fifths away. | The type travels with the dump's id. |
| The old rows got 9% of the worker's memory, far less than their 1.15 GB. A dump that could not keep them all had to get on in proportion to the rows kept, from the first one, whatever the time. The rows of hot vertices' neighbours all change at once. | A dump gets what it takes to keep them all, up to four fifths of what is spare. With less, it hurries only from 30% of that. |
| A slice had 4,096 vertices for each core, whatever they cost, and slices went on for at least 0.1 s. | A slice has so many cells of lists. That number doubles or halves to stay near 10 ms, and slices end at the worker's deadline for chores. The disk is waited for only until then. |

`verify` likewise took 5,000 vertices for each core to cost 50 ms. It now times its narrowest stripe, and chooses stripes of 0.1 s.

These are single runs of that graph, with a limit of 13 GiB, on cores that other programs also used. Each cell has the marked reads, all reads, and the refused writes. The changes were not measured one by one.

| worker | updates/s | a dump may keep | `dump --type item` | `dump` | `verify` | `backup` |
|---|---|---|---|---|---|---|
| 3 of 4 very busy cores | 2,500 | half of what is spare | 0 of 230, 0 | **258 of 610, 6** | **748 of 1,000, 29** | **222 of 418, 12** |
| 6 of 8 cores | 2,500 | all its rows | 0 of 66, 0 | 0 of 186, 0 | 0 of 968, 0 | 0 of 298, 0 |
| `up` on 6 cores | 5,000 | all its rows | 0 of 478, 0 | | | |

In the first row the whole dump had to hurry, for 1.8 s, which is why half became four fifths. The other slow windows there spent 2 to 4 s in the layers, mostly waiting for a core, and at most 0.3 s in an audit.
We did not find this worker's capacity, so these loads are no known share of it.

**A window still folds the vertices whose lists it changes.** At 8 shares and two threads, windows of 65 ms took 20 to 40 ms more for that, over the 15 that we timed, in which the dump had no other time.
The first of them uses the cached embeddings. Copying the old lists would put that work off, for memory without a bound. Old rows in a mapped file would end all hurrying, but folds would then wait for the disk. Neither was built.

## Limits

- A worker without the memory to keep the rows that change still hurries, and can mark reads. Otherwise it could never be dumped.
- `verify` has at most 255 stripes, and a hub is checked in one piece. So on the largest graphs a stripe takes longer than 0.1 s.
- One process writes the file, at about 50 MB/s. At 300M vertices that projects to 8 minutes, during
  which the workers hold their copies. Workers could write to S3 themselves, if that comes to matter.
- Beyond eight workers it has run only with a small graph, on 34, and never across machines.
