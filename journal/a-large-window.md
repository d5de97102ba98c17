# A large window: what paid, and what did not

## The problem

At full size a window took 1.3 µs for each update. The target is 0.33, or 1.1 times [the yardstick's](runs/where-the-time-goes-at-full-size.md).
**It is still missed.** At 400 shares, these changes took 9 to 26% off a window, and left it at about 1.5 times the yardstick's. They were not run at full size.

## Together

`d4c60629` and the new code took turns on a quiet machine of 32 cores without AVX-512, at 400 shares. Each loaded the graph with its own loader. The new code had other changes of that day too.
It was one process with 21 niced threads on 24 cores, beside bursts on about six cores that stood for reads and the log. There were no real reads or saves, and the last layer held one slice's listings.
Each figure is the mean of eight windows of 300,000 updates, without their audits. The same sample of answers had the same bits in all six runs, but no oracle saw them. The script is in `09393a4d`.

| round | before, ms | after | CPU before | after | gathers for each update | a celebrity's window before, ms | after |
|---|---|---|---|---|---|---|---|
| 1 | 353 | 283 | 5,998 | 4,903 | 145, then 126 | 2,026 | 1,693 |
| 2, other windows | 277 | 253 | 4,717 | 4,468 | 145, then 126 | 1,541 | **1,580** |
| 3, with a giant | 433 | 322 | 7,697 | 5,860 | 224, then 204 | 1,767 | 1,317 |

So an update takes 0.84 to 1.07 µs there. The machine's speed drifted by a fifth. The yardstick ran once, just before round 1 and with no bursts: 187 ms, or 0.62 µs an update, and 1,167 ms for a celebrity.

On the standard rig's graph the two took turns window by window, on four busy cores, with the same bits. Medians, in ms of CPU:

| | before | after |
|---|---|---|
| the stand-in: a nearly empty window; 720 updates; 100,000 updates | 14; 35; 616 | 13; 34; 572 |
| `sage-128`, `gcn-64` and `gat-64` at 2 shares, against the same tree without these changes | 86, 421, 302 | 89, 419, 314 |

The wide models' wall times were 51, 229 and 175 ms before, and 48, 244 and 159 after. We take all that for noise.

## Where the time goes now

Round 2 above, in ms of a mean window. One window in four had an audit. The shares are of all threads' time up to the 90%, and waiting for a core was not recorded.

| phase | before: last done | half done | 90% done | last done | in kernels | waking | behind one thread | out of work |
|---|---|---|---|---|---|---|---|---|
| route | 5.1 | 4.3 | 4.4 | 4.9 | 28% | 12% | 54% | 6% |
| apply | 39.8 | 28.3 | 30.1 | 32.5 | 66% | 6% | 21% | 8% |
| layer 1 | 30.4 | 30.0 | 31.1 | 32.3 | 62% | 9% | 16% | 13% |
| layer 2 | 190.2 | 170.0 | 172.3 | 174.8 | 91% | 3% | 3% | 3% |
| publish | 11.1 | 8.2 | 8.6 | 9.0 | 51% | 7% | 28% | 13% |
| audit | 11.1 | 7.9 | 8.4 | 8.9 | 20% | 6% | 57% | 17% |
| all | 287.7 | 248.6 | 254.8 | 262.4 | 80% | 5% | 11% | 5% |
| `recompute` | 88.1 | 78.2 | 78.3 | 78.5 | 99% | 1% | 0% | 0% |
| layer 2's `queue_pushes` | 35.8 | 33.8 | 34.2 | 34.7 | 95% | 4% | 0% | 1% |
| layer 2's `apply_queued` | 35.3 | 32.2 | 32.9 | 33.9 | 92% | 5% | 0% | 3% |
| `_change` | 23.9 | 15.0 | 16.2 | 16.8 | 90% | 3% | 0% | 8% |
| `write_published_rows` | 16.2 | 13.4 | 13.5 | 13.8 | 92% | 7% | 0% | 1% |

## What each change gained

Counts are exact. Times are of the kernel that the change was for, in separate runs, and are rough. "At 128" means 128 shares on four cores of the busy Zen 5.

| change | gain |
|---|---|
| **Lean rankings** in the first layer's cache: a maximum, and one number that is both its runner-up and its floor. With smaller marks, a slot takes 300 bytes, from 444. | 48% more slots in the same memory. Gathers fell from 145 to 126 an update. |
| **The smaller side of the edges is numbered first,** where a sample has under half as many vertices there. | 81% of short lists' arcs lead into the first 9% of the numbers, from 69%. Not timed by itself. |
| **Up to four shards of the lists for each thread,** from ten threads on. An addition no longer fetches its whole list. | `_change` at 256 shares beside the bursts: 22, 23 and 17 ms became 12, 13 and 12. With no bursts, 11 became 10. |
| **Marks are sets of slots,** listed in order, so outputs are computed in the order of their state. | `write_published_rows` at 128: 45 ms of CPU became 37. |
| **One call applies a pass** to hubs and cached vertices. A bit, and not the array of slots, says which a target is. | At 128, applying took 83 ms of CPU for 89, and queueing 117 for 120. Threads were out of work for 3% of the call, from 11%. |
| **Passes are up to three times as long** where a core has over 134M arcs. | Four times as long, by turns at 128: 184 ms of CPU for 200. A quarter as long took 238. |
| **Audits** find their stripe without fresh pages or a shared counter, digest in a kernel, and compare in fewer parts. | An audit of a 4,096th at 400 shares: 43 to 57 ms became 29 to 36. |
| Appraising a nominee stops once it cannot repay. Only those that can are sorted. The tally of writes is a kernel. | Not timed. They took 40 ms and 5 to 8 ms of the full-size `flash-sale`'s windows of 1.3M updates. |
| A cache that shrinks copies its entries' state, and finds the poorest on all threads. | A window that sheds a 32nd, by turns at 64 shares: 6.5M gathers for 10.6M, and 187 ms for 230. **Its time in Python hardly fell,** from 34 ms to 32. That was two thirds of the 90 ms that shrinking added to that run's mean window. |

**A lean ranking is lost more often as it ages.** By arithmetic, repairs come to 3.9 gathers for each delta in place of 1.3, after some tens of minutes. That would give back about 3 of the 19 gathers. No run was so long.
The last layer keeps three places, since its rows change all the time.

## What failed

| attempt | without | with |
|---|---|---|
| **Pushing inside the kernel that computes a row** (`6a73861d`). CPU of both, by turns at 128, in three runs. Probably the gathers and the sets of targets evict each other | 404, 504, 441 ms | 413, 538, 507 |
| **Each thread adds up the pushes to the 1,024 or 4,096 largest hubs by itself** (`855d6424`), which took a quarter or a third of the deltas out of the queues. Queueing and applying over `recompute`, at 400 shares, in two sets of windows | 0.87, 0.93 | 0.94, 0.90; 0.91, 0.83 |
| Non-temporal prefetches, in C on four threads over 16 GB. ns a gather | 36, 35 | 33, 37 |
| Every prefetch into the first cache. CPU of a window at 128, in three turns | 952, 785, 653 ms | 788, 773, 822 |
| Time slices of 0.3 ms; a core for each thread; 18 threads for 21. A window at 256 shares beside the bursts, with up to 7% less work | 170 ms | 166; 172; 163 |

We first dropped a scanned hub's deltas only after fetching their rows. That made applying them 60% dearer for `gat-64`, whose hubs are mostly scanned.

## Wrong guesses

- **The deltas' queues did not lose a third of their time to uneven parts.** In the full-size run the median call of `apply_queued` was joined by 17 of the 21 threads, and its tail was 0.8 ms.
  The others had no core, since reads and the log had them. So the dataflow has about 17 cores there, and only less CPU helps much.
- A call costs about 0.2 ms before any thread begins, and 0.36 after the last has ended, with the timeline's own cost. A window has about a hundred.
  `cb3d18e0`'s digest of the arguments saved 12 µs a call, for 100 lines that rely on CPython's layout. It was not ported.

## What stands in the way

1. **The span of the rows.** In this virtual machine a prefetched random row costs a thread 7 ns within 1 GB, 9 within 2, 18 within 4, 28 within 8 and 35 within 16. The host's page tables leave the cache.
   Of 126 gathers, 45 go from listings to any buyer. The yardstick has 29 of those, with 5 GB of state for our 3.3.
2. **Every copy keeps the last layer for every hub,** so that it can take over at once. The yardstick keeps an eighth of them. So we have 30 deltas for each update, and it has 12.
   They take 76 ms where it takes 32 to 45. To close that gap, readers must be able to fold a hub's list.
3. **Memory.** Nothing was freed. Half an hour of the stream brings about 48M vertices and 9 GiB, projected from [an earlier run](runs/second-full-size.md). The caches would have to give way.
   The second array of heads (2.2 GiB) and the features' slots in the undo log (1.1) are what could go, and every reader uses them.
4. A ninth of all thread time is still behind one thread. Joining a window's batches and adding its new vertices are the largest parts.

## A second pass

[The run at full size](runs/where-the-time-goes-at-full-size.md#steady-after-that-round) took 966,000 updates a second. This pass went through its timeline, call by call and gap by gap.
**It found a defect of the rig and some small gains. No whole window was measurably shorter,** and the refolds and the deltas are as they were.

**The rig's worker had two arenas.** A step of a save took 2 to 5 ms until it began to write edges, and then mostly 40 to 110, while the system's time rose by 0.7 cores. At 150 shares in one process it did not.
The product's worker asks glibc for one arena, which keeps freed memory. The rig's worker first imports the lab, and so Arrow, whose thread had made a second by then. In a small run, the dataflow's thread was on that one.
There an array of 190 MB, which is a step's working space, took 98 page faults each time, and on the first arena none. The gauge of memory also overlooks what is free in such an arena, so the caches may have shrunk for nothing.
The rig now sets `MALLOC_ARENA_MAX`. That this explains the slow steps is an inference, and any gain from it is the rig's and not the engine's.

Variants took turns window by window in one process, at 110 or 150 shares, on four cores of the busy Zen 5. Figures are medians. The scripts and the losing variants are in `52171bed`.

| change | what was timed | before | after |
|---|---|---|---|
| Changing lists [finds the pages](finding-pages-together.md) of 64 arcs together | CPU of `_change`: ns a record; then ms a window, in two other processes | 375; 62, 69 | 269; 46, 59 |
| So does freeing old lists | CPU of `_settle`, likewise | 66; 12.0 | 59; 10.3 |
| So does adding ids to the index | ms for 18,000 new ids among 30M | 0.93 | 0.81 |
| A cache with little room appraises the longest nominees first, and the others only if too few of those repay. It admits the same ones | ms for 65,536 nominees | 4.7 | 1.9 |
| An audit gathers its columns on all threads | ms outside the pool's calls, in an audit of 64,000 vertices, in two processes | 15 | 9, and 3 more in calls |
| A window with millions of arcs sifts them on all threads | Not timed. On one thread it took 50 ms for 1.4M arcs | | |

The last run of `_change` gained no wall time. Together these are 20 to 30 ms of the full-size window's 846, projected.

Whole runs of `graphtide-lab windows --rig large --shares 128`, with an audit after each window, had the same bits and digests. One before took 212 ms and 816 of CPU. Two after took 229 and 216, and 853 and 805 of CPU.
"After" has other changes of that day too. At 8 shares and with `sage-128-latest`, two runs of each also had the same bits, and runs of the same code differed by up to a third.

| what failed | without | with |
|---|---|---|
| Finding the pages of 32 deltas together. ns a delta | 31.5 | 32.6, 30.9 |
| Touching a group's lists before fetching them; and its own rows too. ns a gather in `recompute` | 16.6 | 16.7; 16.3 |
| The same in `queue_pushes`; and fetching its pairs too. ns a delta | 38.3 | 38.7; 37.1 |
| Finding a cached vertex's slot without checking its number, if a whole chain of buckets has one match. ns a delta | 34.4 | 35.6 |
| A cache's index 40% full, and not 75%. Likewise, in two turns. It would cost 6 bytes a slot | 33.3, 35.8 | 31.5, 35.0 |

Samples put about 60% of `recompute` on the prefetches of neighbours' rows, even at 150 shares. So only fewer gathers would shorten it, and that takes memory for the first layer's cache.
Joining a window's batches (6 ms at full size), the statistics (5) and the wait for a measurement of memory (25) are unchanged.
