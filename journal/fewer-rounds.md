# Six rounds instead of twelve

## The problem

[On real machines](on-real-machines.md) a replica went at the pace of its slowest machine, and the
mean one was idle half the time. A window had six exchanges: agree, route, and for each of two layers
its rows and then its partials. On the grid each takes two rounds, and a round ends only when every
peer has been heard. So a window costs the slowest machine of each round, twelve times over, and each
of 945 workers sent 358 messages in it.

## Options

| | rounds | |
|---|---|---|
| as it was | 12 | |
| **partials in the same rounds as the rows** | -4 | built, `a5a6b87` |
| **routing in the same rounds as the agreement** | -2 | built, `290c701` |
| no grid up to 32 workers | half | tried on 32 machines at `a5a6b87`, and lost: a window took 135 ms against 105, and 388 against 275 at three times the traffic |
| skip the partials when nothing split has changed | | on paper: at a share's rates some giant changes in every window |
| each worker adds up every split vertex itself | -4 | on paper: about 14 MB more for each worker and layer, at 945 |
| the next agreement in the last layer's rounds | -2 | on paper: its records would wait through the costliest part of this window, so windows get shorter and rows no fresher |
| sleep on one peer's socket, not on all | 0 | on paper: fewer wakings, but only on machines that wait, and the slowest does not |

## Partials need no row from a peer

We had taken it as given that a partial can be sent only once the layer's rows are in. Our first plan
was therefore to send it one exchange late, with the next layer's rows. But an edge of a split vertex
is kept by the owner of its *other* end. So a part's arcs all come from vertices of its own worker.
The one exception is an edge between two split vertices, into the junior one. That arc lies with the
junior's owner, who is where the partial would go anyway.

So a worker applies the window's arcs and its own rows first, and sends partials and rows together
(`dataflow/pairing.py`). The owner takes its own part afresh afterwards. Splitting now costs no round,
at any depth. In one process, 1,000 workers with 1,000 split vertices, and edges between those, gave
the same bits as one worker with none.

With the arcs already applied, there is no reason left to hold rows back until all are in. Each chunk
is pushed as it arrives, while its mirrors are in the cache and slower peers are still sending. For
one worker of 945, in alternate windows of one process, that took 142 ms against 164. If the layer
then turns dense after all, the deltas were in vain, which costs at most one more scan.

## Routing before the end is agreed

A log reader routes all that it has, and says in the same message how far that is. Owners apply what lies
before the lowest of those positions, and hold the rest for a later window. Nothing is sent twice.

What is held must be bounded, or one stalled log reader would let the others fill every worker's memory.
We began to design an account of bytes in flight. It was not needed: a feed keeps a batch until the
window that takes it in, so the limit on its offer bounds the held records too.

Routing now comes before the split list is brought up to date. A shorter list only adds records, for
an owner who drops them. The price is that a flash sale's owner is sent them for one more window.

## One send

A chunk above 4 kB and the frame that ends the round were two sends, and so two packets. Chunks are
now copied together up to 128 kB.

## What it gave

| for each worker and window | before (`9eade82`) | after |
|---|---|---|
| rounds on a grid; among up to 16 workers | 12; 4 | 6; 3 |
| messages, of 945 workers (`micro.fixed_costs`, in commit `61a93650`) | 358 | 179 |
| CPU there, without sockets | 16.1 ms | 16.4 ms |
| CPU, of 32 workers with sockets¹ | 18.9, 19.0 ms | 15.9, 14.8 ms |
| wall time there | 100, 141 ms | 74, 67 ms |

1. `benchmarks/dataflow.py --shares 32 --scale 0.02 --rate 2400 --split 30`, twice each by turns, on
   12 cores that were busy with other work.

We expected the third line to fall too. Most of it is calls for each chunk of rows, and there are as
many chunks as before.

On 250 machines at a full share, `696e446` saved 95% of the updates, 1.1 to 2.4 s behind. The run
before had saved 59%, 5 s behind. But those were other machines, on a more crowded day, so not all of
that gain is from fewer rounds. [The records of the runs](runs/many-machines.md) have the final runs.

## Memory, at 945 workers

`benchmarks/one_of_many.py --workers 945` has 9.35M mirrors. Through a rebuild, windows of 0.7 s and a
snapshot it peaked at **3,553 MiB, and now at 3,049**. At 250 that is 2,937 and 2,724. About 160 MiB
of each is the benchmark's own; carrying for others and the log's client are not in it.

- **135 MiB: the subscribers' counts** have four bits above 128 workers. Two would save 67 more, but
  a count that fills up stays full, and with churn too many would.
- **120 MiB: an index** of more than 4M ids is built 60% full, not 40%. A look-up then took 54 ns
  instead of 44. Prefetching two cells on instead of one won about half of that back.
- **About 250 MiB was a mistake.** A round kept a bound method of its own, which is a reference cycle,
  so its lists of rows stayed until Python's collector came by. We found it by asking `mallinfo2` why
  the heap held 220 MiB more after a rebuild than before.

The undo area, which we had suspected, was left alone. It does grow with the window: with 4 s of
stream in each, the peak is 3,300 MiB, and with 12 s it is 4,036. The benchmark's own part grows too,
by twice the 89 and 164 MB that such a window receives.

## A wrong figure

We first reported that these changes had cut a window's CPU at 945 by 30%. That compared two runs
made minutes apart on a busy machine. Side by side, five times, it was 151-175 ms before and 163-201
after: no gain, and perhaps a small loss.
