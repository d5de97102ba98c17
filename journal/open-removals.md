# Removing the oldest copy, or all copies

## The problem

A hub's list is hashed by the whole arc, with its attributes and time, so that a million copies of one edge spread over its leaves. A removal without a time, and `clear_edges`, do not know which leaf to look in.
They must also take effect strictly in order, among additions and exact removals of the same edge in the same window, while each list is changed by another thread.

## The options

| | |
|---|---|
| Hash by the neighbour alone | All copies of one edge are then in one leaf, which holds 2,048 cells. A buyer who reloads a page overflows it. Not built |
| Search the other end's list inside the kernel that changes lists | Another thread is changing that list. Not built |
| End the slice at each such removal | The steady workload has 44% of them. Not built |
| **Resolve them first** | Chosen. The kernel that changes lists, and all that follows it, sees only exact arcs |

`graph/resolve_removals.py` puts the edges that are sought in a hash table, and finds the slice's other records of those edges. It reads the shorter of each edge's two lists, each list once.
It sorts the stored copies and the records by edge, attributes and time, and replays the records on counts. Counts of runs of 64 and 4,096 places let it skip what is gone, so removing the oldest of 100,000 copies 99,998 times is not quadratic.
Additions are never cancelled, even if the same slice removes them, since a vertex that is introduced to a peer must count as touched.

For an undirected kind, the oldest is that of both orders, and a tie goes to the order that was given. `clear_edges` takes both orders.

Between two hubs, the shorter list is still read whole, once in each slice. The hubs' links would be shorter, but are right only between windows.

## Numbers

8 shares, and windows of 48,000 updates, of which 21,000 remove the oldest copy. The machine was busy, and the first run also shared its 3 cores with a test, so the gain is overstated.

| | ms to resolve, in a window |
|---|---|
| each end's record by itself, and one shared counter for what is found | 24 |
| once for both ends, and places taken 64 at a time; 4 cores | 9 |

Sorting and replaying then moved from one thread to all, by ranges of edges. That was not timed by itself.

## Wrong guesses

- We first let a slice end anywhere. [That was a bug](bugs/slice_parted_an_edges_records.md).
- `clear_edges` first took the copies that had expired earlier in the window too. The graph was right, but the count of expired edges depended on where windows ended.
