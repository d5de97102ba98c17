# The last layer in slices, or every hub on every copy

## The problem

Each of eight whole copies is asked for an eighth of the ids. Yet each kept the last layer for all 2.8M hubs, which is half of all deltas' arcs, and 1.6 MiB a share.
A copy must still answer any id at once, since it gets a seventh of a failed copy's reads without warning.

Readers cannot fold a hub's list, which changes in place. So whatever a copy does not keep must have a short list.

## The options

- **Every hub on every copy.** Hubs begin at 256 arcs, as in 0.3.0, and [the caches](state-by-use.md) hold only shorter lists.
- **Slices.** Hubs begin at 2,048 arcs: 184,000 at full size, with 26% of the listings' arcs. Lists of 256 to 2,048 are cached by use like any other. A worker starts with all of them, and evicts those that nobody reads within about 10 s of `steady`.
- Readers fold hubs' lists too, and correct them by the window's changes. They would wait while lists change, which is 60 ms at full size. Not built.
- A read of a hub that is not kept waits for the next window. That is 0.5 s, where a failover may take 100 ms. Not built.
- Hubs from 8,192 arcs would save a further fifth of the deltas, but each removal would copy up to 32 KiB, and a cold read would gather nearly three times as much. Not built.

The first two are one code with different thresholds. At `4682bfed`, every hub on every copy is `Tuning(hub_order=8, cache=CacheTuning(share=0.055))`. That share gives both about the same memory.

## The comparison

Each run applied 28 s of `steady` with an eighth's reads, and timed 16 windows. Then three celebrities got new features, 2 s apart. Then a seventh of another slice's reads began.
Reads ran between windows, on one thread. The machine was busy, and these runs' answers were not checked. The three at 24 shares took turns, with three seeds.

| | slices | every hub |
|---|---|---|
| **64 shares, 20 cores, once** | | |
| deltas in a window; in a celebrity's | 1.4M; 15M | 2.1M; 24M |
| the median window | 44.8 ms | 50.5 ms |
| the celebrities' windows | 194, 175, 174 ms | 235, 207, 220 ms |
| a read, for each id | 322 ns | 312 ns |
| the p99 of a request, in each half second after taking over | 0.34, 0.29, 0.21, 0.19 ms | 0.32, 0.17, 0.17, 0.16 ms |
| resident | 8,075 MiB | 7,992 MiB |
| **24 shares, 6 cores, three times** | | |
| the median window | 33.6, 27.8, 34.7 ms | 36.8, 36.7, 49.9 ms |
| the median celebrity | 130, 121, 163 ms | 149, 139, 223 ms |
| a read, for each id | 259, 216, 285 ns | 311, 356, 358 ns |
| the same, in the first half second after taking over | 476, 311, 464 ns | 405, 305, 436 ns |
| the p99 of a request then | 0.29, 0.18, 0.31 ms | 0.15, 0.12, 0.19 ms |

## The choice

Slices. Windows were 9 to 30% shorter, and celebrities' 13 to 27%. Taking over made the slowest requests up to twice as slow, for about a second.
At full size a cold id should take about 230 gathers of 45 ns, so a request of 500 would take 5 ms. That is a projection.

## What it costs

- A removal from a list of up to 2,048 arcs searches it and copies it. Changing lists took 3.4 ms of a window in place of 2.9. Arcs with attributes or times are searched one by one, so such graphs keep hubs from 256.
- So do sharded workers, whose time goes to the exchange.
- When such a vertex's row changes, its whole list is searched for hubs, where a hub has links. In Kestrelmart no listing has a hub for a neighbour, so none is searched. A graph that is not bipartite pays for that, and was not timed.
- A read with `assuming` scans short lists, so up to eight times as many rows.
- The status page's largest hubs begin at 2,048 edges on a whole copy.
