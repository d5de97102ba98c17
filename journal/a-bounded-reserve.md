# A large worker reserves for an ordinary window, and gives up its view for any other

## The problem

A worker counted as used a second copy of every row and every short list, a snapshot and a dump. For 300M vertices that was 343 GB by the customer's count, beside a graph of 110. It would have refused every write.

## Options

| option | verdict, by reading |
|---|---|
| Pace batches by their reach, and reserve for one | Not enough: many batches that each reach under 1M arcs can share a window, one batch can name all hubs, and reach compounds with depth |
| Cut windows by their reach | The same single batch and deep model get through. It would make the last resort rarer, and is not built |
| Let the worker be killed, and restart without readers | Right, but minutes at full size, on all copies at once |
| **Give up the view in place** | Chosen. It is the state in which a worker starts, so it needed 60 lines |

A whole copy reserves 3% of the dearest window, and at least 1 GiB, so a small one is as it was. Before a layer writes its rows, and between the slices of a removal, it counts what old values would take.
If that passes 99% of its limit, reads get "unpublished", old rows and lists are freed, and the window ends as a rebuild.

Workers with peers keep the whole reserve. They send each other differences from old rows, and one cannot begin a rebuild in the middle of the others' window.
That was wrong for mirrors, [as we found later](a-reserve-for-mirrors.md).

Additions in flight are priced at their worst, about ten times what they take. They may borrow this reserve, since the worker can do without it.

## Dumps

A dump held every embedding in memory, 22 GB at full size, and up to every old row, 19 GB more. Now the copy goes to an unnamed file, and old rows get 9% of the worker's memory, if it is spare.
The dump keeps its progress ahead of its use of that. So a tight budget costs longer windows, and not a failed dump. Streaming straight to the command was ruled out: the stream changes
8M rows a second, so the fold must end in some 15 s, and one connection through the log cannot take 1.5 GB/s.

## Audits

A stripe was 1/256 of the graph. The sequencer now doubles the stripes until one has at most 4M of a worker's arcs: 4,096 at full size, so a whole round takes 2.3 hours on one machine, where it took 9 minutes.
Finding a stripe's vertices still reads every id, on all threads. The index is in the order of its hashes, so a stripe could be a range of it. But replicas would then need one key for it,
and the only key that they share is known to writers, who could flood a bucket.

## What still grows with the graph

That pass over the ids in each audit, the pass that finds the live vertices when a dump begins, and the reserve's own look at every hub, off the dataflow's thread.
