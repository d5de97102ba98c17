# The bytes of a vertex, and an index that grows in place

## The problem

For 300M vertices to fit in 112 GiB, each may take 402 bytes with its 40 arcs. We first measured where they go: the resident pages of each array of a lone worker, at 8 shares, after 180 s of `steady` in windows of 0.5 s.

| bytes a vertex | before | now | |
|---|---|---|---|
| lists, with their directories and pages | 176 | 176 | |
| the index's table | 39.6 | 6.7 to 8.3 | a large one took 20 to 27, and 45 while it grew |
| ids | 8 | 8 | |
| hashes of ids | 4 | 0 | only workers that exchange rows keep them |
| masters | 2 | 0 | a lone worker never writes them, so they take no page |
| heads, and published heads | 16 | 16 | |
| touched, rehashed | 2 | 0.25 | bitmaps |
| flags | 1 | 1 | |
| **all but the lists** | **73** | **32 to 34** | |

The table's new figure was measured apart, at 300M ids. The others follow from the layout.

We had feared the lists most, since [an earlier run](compact-cells.md) left 5.25 bytes an arc. Its windows were a hundred times too large for its graph, and their copies counted.
With real windows they take 4.30 as loaded, 4.40 after 180 s and 4.46 after 600 s, of which 4.29 are in blocks. So we left them alone.

## The table

The old cell had the id and its number, in 16 bytes. But the id is in the array of ids too. A bucket is now a cache line with twelve numbers, and a byte of each one's hash. A look-up checks its match in the array of ids.
That is a second fetch from memory, and makes whatever a reader finds right by construction. So readers need care only when they find nothing.

| to grow it | |
|---|---|
| A second table, filled a slice at a time, as before | 3 GB beside the first. Not kept |
| Linear hashing of buckets | Unsplit buckets are twice as full as split ones, so at any useful load many overflow. Not built |
| Thousands of parts, each rebuilt alone | Small indexes would need another form, and parts smaller than a huge page cannot be given back cheaply. Not built |
| **A larger region after the old one, in one reservation** | Chosen. Both are in the order of the hashes, so one number says which has an id, and the old one is given back as the new one fills. A reader that missed looks again if that number has changed |

These are single runs on four cores of a busy machine. Ids and look-ups are uniformly random, and a window adds 7,500 ids.

| | before, 30M ids | now, 30M | now, 300M |
|---|---|---|---|
| bytes an id, with the id and its hash: as built | 35 | 16.4 | 16.3 |
| the peak while it grows | 57 | 16.1 | 16.0 |
| adding in bulk, ns an id | 201 | 20 | 24 to 47 |
| a look-up on one thread, ns | 19 to 35 | 18 to 22 | 52 to 90 |
| a window's additions while it grows, median and worst ms | 16, 54 | 4, 8 | 8, 20 |

The old index was not sized beforehand, since it could not be. It takes 1,950 such windows to grow from 375M ids, which happens once in 12,500.

## What failed

**A look-up at 300M takes three times as long as at 30M.** We guessed that it was false matches: the byte has under seven bits of its own at that size, so about one look-up in 25 fetches a wrong id first.
We compared these in one process, by turns. One plain fetch from the ids took 14.5 ns, so two would take 29.

| ns a look-up | first run | second |
|---|---|---|
| one loop that fetches 32 and 64 ids ahead | 69 | 63 |
| the same, fetching the ids of all matches | 79 | |
| and the next bucket too | 75 | |
| and 96 ahead; or into the first level of the cache | 82; 78 | |
| 8 ahead | | 65 |
| **a short loop for each step, over 256 ids** | | 53 |
| the same, with a load in place of the prefetch | | 50 |

So the guess was wrong. We now suspect the walks of page tables, which are nested in a virtual machine, and have not shown it. We kept the prefetch, since the load needs a use that means nothing.

**Threads that added at once hung.** One that lost a cell to another tried again with no atomic operation in its loop, so the compiler kept what it had read.

## Not done

The published heads could be an undo log, like the rows', which would save 8 bytes. Every read would then pay for a second look.

## Limits, at 300M vertices and 12 billion arcs

| limit | used | beyond it |
|---|---|---|
| 2^31 numbers | 14% | Writes are refused at 80%. The index now raises an error itself, where a load or a restore would have wrapped |
| 2^29 numbers in a narrow cell | 56% | The block widens |
| 2^32 cells of directories, if all doubled | 6% | Writes are refused at 80% |
| 400M cells in one list | 6% | Likewise |
| 2^42 words of blocks, in up to 2^31 pages | 0.3% | That is 16 TiB |
| 2^30 buckets | 4% | 2^31 ids need a third of them |
