# A window's many small steps

## The problem

At 64 shares on 32 cores, a window of `steady` took 31 to 33 ms, and the yardstick's 12.5 to 15. We wanted at most 1.5 times the yardstick's.
**These changes gained a tenth, so the ratio should still be about 2.** Every figure here is from the Zen 5 while other jobs ran, and none is from 32 cores.

We timed each call of `Pool.share`, and the Python between calls. This is 0.4.0 at 64 shares on 20 cores, with medians of 24 windows of 48,000 updates.

| step | what it did | ms |
|---|---|---|
| folding the first layer's short lists | 6.9M gathers; the yardstick makes 10M to 12M in all | 9.5 |
| Python between 70 calls | | 9.3 |
| finding the last layer's deltas | 264,000 changed rows, as in the yardstick | 5.4 |
| changing lists | 90,000 records | 4.9 |
| applying the last layer's deltas | 1.4M in both layers; the yardstick has 2M | 4.4 |
| the embeddings of hubs and cached vertices | 182,000; the yardstick computes them only when they are read | 2.7 |
| some 60 other calls | | about 12 |

So we do less of the large work than the yardstick, and folding runs at about 0.7 ns for each cache line, where [the machine's limit](state-by-use.md#the-roofline) is 0.55.
The gap is in the Python and the small calls, which more cores do not shorten. No line of Python had over 0.2 ms.
Each line runs once, after kernels have emptied the processor's caches, and trivial ones took 30 to 100 µs. Probably they wait for memory.

## What they gained together

0.4.0 and the new code ran as two processes that took turns, window by window, on the same stream: 32 shares on 20 cores. Each figure is the median of 25 windows.
The new code also had that hour's changes for other models and widths. These runs' answers were not checked. A run at 3 shares was, and was right.

| | ms |
|---|---|
| 0.4.0 | 23.5, 23.9, 26.0 |
| `65310be7` | 21.2, 21.6, 23.0 |

## What each gained

Only the first row was timed by turns. The others compare separate runs, often of different sizes, and are rough.

| change | gain |
|---|---|
| **A digest of the arguments** finds a kernel's code, in place of Numba's typing (`kernels/dispatching.py`). | 12 µs a call. A window of 30 updates went from 3.65 ms to 3.01. We had expected 35 to 50 µs a call. |
| **Marking the vertices that a change reaches** fetches their bits for writing, and claims a quarter as many lists at once. | From 1.0 ms at 64 shares to 0.34 at 48. |
| **Arcs wait in the queues for the first pushes,** which saves four calls. | About 0.5 ms. |
| **A few repairs get a thread each,** where four or sixteen shared one. | The last layer's first repair went from 0.44 ms at 48 shares to 0.26 at 40. |
| **Only nominees that would save something are sorted.** | About 0.2 ms, in a third of the windows. |
| Only slots that could be displaced are sorted. An addition does not fetch its whole list. Batches are joined in fewer calls. Small steps are divided more finely. | Not timed apart. |
| **The benchmark's own feed** no longer slices the cuts that it drops. The log's feed never did. | About 0.2 ms, which is no gain of the engine's. |

## What failed

These took turns with the plain code in one process, on 20 cores, unless it says otherwise.

| attempt | without | with |
|---|---|---|
| The calling thread only watches its helpers, so that Python stays in its cache. The time between calls, at 48 shares | 6.1 ms | 6.6 |
| Huge pages for Python's objects and the heap. The same, before and after, at 12 shares on 6 cores | 4.1 to 4.4 | 4.1 to 4.6 |
| Helpers look for work 4 or 21 times as long before they sleep. A window at 24 shares. The quickest windows did not change, and it costs CPU | 18.3 | 17.7, 17.7 |
| Pairs are fetched for writing. Finding deltas, at 40 shares | 1.82 | 1.87 |
| Runs of deltas a quarter as long. Finding and applying | 3.31 | 3.34 |
| A third as many owners. Applying | 1.49 | 1.66 |
| Embeddings are computed in the order of their slots, before paying 0.6 ms for the sort | 0.70 | 0.69 |
| A cached vertex's look-up reads the next bucket, to avoid checking its number. One thread, with 390,000 and 6M vertices | 12, 15 ns | 14, 22 |

**Folding beside the hubs' update** worked, and is not used. A second job had half to four fifths of the threads, while the others did the first layer's small steps.
A window at 40 shares went from 27.0 ms to between 25.9 and 26.3, since the small steps then took up to seven times as long. That does not pay for a second kind of concurrency.

## Not built

- **Pushing inside the kernel that folds a row.** By `perf`, fetching lists and rows a second time is 4% of the kernels' time.
- **Not caching the last layer's shortest lists.** By arithmetic, one repays its deltas only from about 90 arcs at 64 shares, and 40 at full size. Leaving out those under 40 might save 0.7 ms, and add 30 ns to each id that is read.

## What is left

About 5 ms of Python and 5 ms of small calls hardly depend on the window's size. To remove them, a whole phase must be one native call, with its steps in a kernel.
Nothing here changes the gathers for each update, or what one costs. So [the large rig](the-large-rig-holds.md) should gain only a few percent.
