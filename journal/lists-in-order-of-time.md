# Under `latest`, lists are in order, and the arcs that count are a borrowed tail

## The problem

[The first design](latest-k.md) kept a second copy of the arcs that count. Each vertex whose list had changed chose them again, with a heap and a hash table, and then the difference was applied to that copy.
With `latest=20`, applying a window of 50,000 updates took about six times the CPU that it takes without. `sage-128-latest` is to hold 400,000 updates a second, which leaves 125 ms for all of such a window.

All times are from a shared Zen 5 with 20 to 60 other threads running. The same code varied by up to 1.8 times, so only the large steps are certain.

## Where the time went

`graphtide-lab windows --latest 20 --rate 100k --seed 1 --cores 1`, which is 8 shares at width 16. These are ms of CPU in a window, from one run after each step.

| | before | 1. tails | 2. equal cells pass quickly | 3. bars | 4. lone removals, on a quieter machine |
|---|---|---|---|---|---|
| choosing | 135 | 48 | 28 | | 19 |
| changing the counted lists, and counting shortlists | 27 | 2 | 2 | | 2 |
| finding where a changed row counts | 46 | 46 | | 5 | 4 |
| finding the copies that removals take, in kernels that threads share | 19 | 17 | 21 | | 8 |
| changing the stored lists | 33 | 34 | 36 | | 25 |
| the phase `apply`, which has all but the third row | 265 | 147 | 143 | | 78 |

Steps 2 and 3 were run together, and change different kernels. Then old and new ran side by side, three times:

| | before | after | with no `keep`, before | and after |
|---|---|---|---|---|
| `apply`, ms of CPU | 281, 253, 258 | 194, 118, 108 | 43, 35, 41 | 79, 33, 44 |
| `layer 1` | 47, 44, 47 | 21, 14, 13 | | |
| peak MiB for each share | 342 | 278 to 296 | 161 | 162 to 179 |

In the first round the new code compiled first, and so ran at another moment than the old.

## The design

1. **Every block of a stored list is in the order of `latest`.** A new arc is nearly always the last, and a removal copies a published block anyway. The latest k of a short list are then its last cells, and the counted list is just a head that points there.
   For that a head's start is now in words, and size class 0 means that the block is borrowed. A hub's leaves are in order too, so its latest are found by merging their ends.
2. **Old and new are compared in one pass,** from their ends. The difference is still exact, for hubs' deltas and for patches. Our first version decoded both into rows, and took 650 ns for a vertex.
3. **Each vertex has a bar,** the time above which its arcs count. A changed row then costs one cache miss for each arc, in place of a search of the receiver's list.
4. **A removal without a time, whose edge has no other record in the slice,** is given its copy's time at once. It skips [the replay](open-removals.md), and the lists are changed in one pass.
5. **A flood of changes closes a hub's shortlist.** Scanning the ends of its leaves again costs less. A million arcs of one time took 1,837 ms to store with the shortlist, and 629 to 1,108 without.

## The options

| | |
|---|---|
| Order by time alone, and break ties when choosing | Inserting needs no ids. But a graph whose times are all equal could never borrow, and would select at every change. Not built |
| No counted family at all | A hub has no tail. Nor has a vertex with several full types of edge, or an arc of whose merged copies only some count. Those keep a block of their own, so the family stays |
| No shortlists | A scan now reads one cache line for about 48 arcs. But a type of edge that is rare at a giant makes it read them all, in each window that touches the giant. Not built |
| Resolve removals inside the kernel that changes lists | It would save reading the shorter list twice, about 8 ms. Half of all edges have a hub at one end, which needs the other end's answer first. Not built |

So this added about 470 lines, where we had hoped to delete some.

## Other cases

`apply`, in ms, for windows of 20,000 updates on 2 shares and one core. Each ran once, before step 5.

| | before | after |
|---|---|---|
| `flash-sale` | 80 | 48 |
| `purge` | 105 | 38 |
| `--within` too | 164 | 73 |
| k = 1 | 60 | 23 |
| k = 200 | 145 | 44 |
| k = 1,000 | 163 | 162 |

With step 5, `flash-sale` at 400,000 updates a second went from 207 ms of CPU to 80. These are a partition alone, twice each:

| | before | after |
|---|---|---|
| a vertex of 8M arcs is scanned | 97, 103 | 11, 16 |
| likewise, where a second type of edge has none there | 118, 242 | 33, 41 |
| 20,000 arcs come and 20,000 go, where all times are equal | 138 to 175 | 38 to 60 |
| 10,000 come and the 10,000 oldest go, with 128 attributes | 223 to 341 | 144 to 236 |
| **3M arcs of one time are written to empty lists, and chosen** | 1,691, 2,068 | **2,264, 2,683** |

The last is slower, since each arc's place is found by a binary search through ids.

## What stands in the way

Lists still cost about 2.7 times what they do without `keep`. An arc has 12 bytes and not 4, and each change copies its block, because `assuming` reads the stored lists during a window.
Half of the samples in the kernels that change and choose are on prefetch instructions, so they wait for memory. Fewer cache lines would need each change to be followed by itself, while its block is in the cache.

Hashed counted lists, which need k over 256, are merged through a heap and gain nothing. A model that limits only some types of edge borrows nothing.

## Wrong guesses

- We let the limited types borrow when others have no limit. After an interruption, tails that were never published are dropped unread, and the list of all types got their arcs twice. The simulator found it.
- The heap first had a row for each arc of the longest list, on each thread. For a giant that is gigabytes of address space.

## At width 128

`windows --rate 100k --cores 4`, with all the base reads, by turns and twice each. These are ms of CPU, and the new code includes the changes to layers and reads up to `ab20f96c`.

| | `apply` | the window | its reads | both, the mean |
|---|---|---|---|---|
| `sage-128-latest`, `9f430565` | 379, 307 | 1,176, 866 | 307, 308 | 1,436, 1,244 |
| `ab20f96c` | 173, 243 | 453, 620 | 356, 493 | 813, 1,076 |
| the stand-in with `--latest 20`, `9f430565` | 325, 248 | 1,012, 869 | 315, 314 | 1,447, 1,226 |
| `ab20f96c` | 168, 134 | 866, 798 | 417, 461 | 1,280, 1,286 |

That is not yet 0.4 of the old CPU. Reads alone take 0.25 to 0.4 of it. At width 16 these lists did not change what a read costs: 441 ns before, and 423 and 444 after.

**The fall since 0.4.0** of `steady --width 128 --latest 20 --rate 200k`, from 200,000 saved updates a second to about 180,000, is not explained. It is not more work in the dataflow:
`cd57590f` and `9f430565` have exactly the same outputs, deltas and rows gathered. Side by side, their windows took 488 and 382 ms, then 337 and 346, then 652 and 337.
Writes have been paced since 0.4.0, so we suspect that they are now held back where rows used to lag. No cluster was run to test that.
