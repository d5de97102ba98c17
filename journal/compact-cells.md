# An arc in 32 bits, and storage behind views

## The problem

A worker kept each arc as a 64-bit entry, in blocks of 2^k cells, and a hub as one hash table that doubled. That is 12 bytes an arc, so Kestrelmart's 12 billion would take 145 GB, where a plain C yardstick holds the whole graph in 104 GiB.
The pool could address only 2^31 cells, [and could overflow below that](bugs/pool_overflows_below_its_refusal.md). A table of 25M followers took over a second to double, on one thread.
And about a hundred lines of the dataflow reached into the containers' fields, so no other layout could be tried.

## The cell

A 32-bit cell has 29 bits for a vertex's number and 3 for its tag. Some graphs need more: a fifth kind, a self loop's bit, over 2^29 vertices, or millions of copies of one edge.

| | |
|---|---|
| One width for the whole graph, which is rebuilt when it outgrows it | A step that grows with the graph, at the worst moment, with twice the memory. One self loop, or one buyer who reloads a page all day, would double a graph of 100 GiB. Each width also compiles every kernel again. Not built |
| A dictionary of the tags in use, and a boundary between number and tag that moves | Small graphs would fit any kinds in 32 bits. But moving the boundary rewrites every cell. Not built |
| A cell that counts repeats of the one before it | Removal swaps the last cell into the gap, which would part the two. Not built |
| **Each block is narrow or wide, by a bit in its head** | Chosen. A wide cell is the old entry. A block widens when it gets an arc that needs that, and a leaf narrows again when it is next split or merged. There is one copy of each kernel, with one predictable branch |

The price is that kinds from 4 up always take 8 bytes, and make their whole block wide. That is still less than before. A dictionary that gives the four commonest kinds the narrow tags could be added in `cells.py` and `blocks.py` alone.

Adding never searches, so copies of one edge are separate cells. They all hash to one leaf, so a leaf that is as long as the longest short list is rebuilt wide, with its copies merged.
We first sized that block for the cells before merging. Each round then left it an eighth larger, until it passed a page: a test of 300,000 copies found that.

## Attributes, and room for times

Attributes were in a second pool with the same indexes. With two widths of cell that would waste a row for each wide one, and it was a second cache miss. They now follow their cell, as its *payload*.
A time [is now](expiry-by-blocks.md) two more words of payload, only in graphs that keep times. What we noted beforehand that it must respect:

- The hash covers the payload, so that a million copies of one edge with different times spread over a hub's leaves. A removal that gives the time finds its leaf at once.
- A removal of the oldest copy, and `clear_edges`, do not know the payload. They should search the shorter of the two ends' lists, which is nearly always a short one, and then remove exactly what they found from both.
- `attributes_at` takes the payload's first words, so the time goes after the attributes. `Lists` has one `attribute_width`, which is also the payload's width today.
- Leaves are in no order of time. Expiry needs its own buckets by time, and `latest` its own k arcs for each hub.

## Blocks and pages

Blocks come in steps of 16 bytes up to 256, and then of an eighth at most. The first sketch had one free list for each size. That is fine under steady churn, but not when a graph is streamed in from nothing:
all lists pass through each size together, and leave its blocks behind. On paper, lists that grow together to 200 arcs would leave 3.7 times their size. So blocks lie in pages of 16 KiB, each of one size, and an empty page goes to any size.
`tests/graph/adjacency/test_lists.py` grows lists together to 24, 200 and 2,000 arcs, and holds them to 6 bytes an arc.

## Hubs

A hub is a directory of leaves of about 64 arcs, grown by linear hashing, so a change rewrites two leaves at most. The directory does double, but is 4 MB for 25M followers.
[Lost maxima](lost-maxima.md) need segments whose members stay put. Leaves i and i + 2^level are one, since a split moves arcs only between those two. Bounds are numbered like the directories, and no longer like all the lists' memory.
A change of level still scans the hub again, as a doubling did.

A restore used to size each list first. It now adds arcs like any window, which removed two kernels. One thread fills a giant, so the streaming loader should build leaves directly.
That costs about 40 ns an arc in a short list and 100 in a hashed one. And a slice that was all one giant's left every other thread idle, so a slice now consists of strips from all over the image.
These are seconds for 1M vertices with 20M arcs, on 5 cores of a busy machine, in six runs each. The gain should grow with the cores, which we have not measured.

| | `7adf3aaf` | slices in one piece | strips |
|---|---|---|---|
| no hub | 0.33 to 0.77 | 0.53 to 0.72 | 0.59 to 0.69 |
| with five giants of 2M arcs more | 0.61 to 0.69 | 1.70 to 2.20 | 1.38 to 1.58 |

## Views

`graph/adjacency/cells.py` has the one way to read a list: its blocks, and their cells as entries. `graph/views.py` has tuples of arrays for hubs, neighbours, ids and what is published. `graph/footprint.py` prices the containers for the reserve.
`tests/test_layers.py` fails if anything above `graph/` imports a container or names its field. `Partition` still has those fields in public, because tests plant faults in them.

## Numbers

The lists alone, at 4 shares and 48M arcs, with the lab's generator and seed 1. The second column is after 60 windows of 300,000 updates, and includes the pages that their copies had needed.

| bytes an arc | as loaded | after 18M updates |
|---|---|---|
| before | 12.14 | 14.29 |
| after | 4.32 | 5.25 |

`graphtide-lab windows steady --shares 64 --windows 11 --celebrities 1`, at `55dddbc4` and `62279041`, alternately, on 32 quiet cores of a Zen 3. Each run had a new seed, and 10,000 checked rows, of which none was wrong.
The views came in the same step, and change no kernel's work.

| | before | after |
|---|---|---|
| peak memory for each share, with loading, MiB | 440, 435, 375 | 267, 266, 267 |
| median window, ms | 327, 343, 315 | 339, 359, 371 |
| the yardstick, just after each run, ms | 28.7, 28.3, 28.4 | 29.3, 31.2, 29.3 |
| of the window: apply | 35, 33, 32 | 34, 34, 38 |
| layer 1 | 67, 71, 67 | 75, 70, 77 |
| layer 2 | 209, 215, 201 | 219, 242, 240 |
| a celebrity's window, ms | 563, 586, 548 | 540, 551, 597 |
| a read, ns an id | 1,178, 1,593, 1,118 | 1,279, 1,176, 1,490 |
| loading, s | 118, 106, 104 | 111, 113, 113 |

**So it saves memory, and costs about a tenth in time.** We had expected scans to gain from reading a third as many bytes. They did not, since their cost is the rows that they gather.
We suspect that the loss is in a segment's two leaves being reduced and merged apart, and have not shown it. In two single runs on a busy machine, the dense case was 147 ms against 149 at 8 shares, and 200 against 177 at 4.

The window is still 12 times the yardstick's. It gathers 12M rows, where the yardstick reports 0.3M, and it uses about 5 of the 32 cores. Neither is a matter of cells.
The peak includes the image that the worker starts from, at 8 bytes an entry, which is 92 MiB a share. The lists are 50 to 60.
