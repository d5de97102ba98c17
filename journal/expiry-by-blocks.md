# Expiry keeps a deadline for each block, and nothing for each edge

## The problem

With `within`, an edge must be gone at exactly the position where the clock reaches its time plus the limit, on every worker, however windows are cut.
The budget was 2.2 times the memory of a graph without times, and 70% of its rate. [Cells](compact-cells.md) are in no order of time, and a scan of the graph at each tick was ruled out.

## The time in a cell

| | bytes an arc | |
|---|---|---|
| 32 bits of milliseconds, modulo 2^32 | 8 | It covers 49 days. `latest` alone keeps edges of any age, and a manual clock takes any future. Not built |
| an int64 beside the attributes | 12 | Every place that moves, packs or checks attributes would need a second column. Not built |
| **two words of 30 bits that pass for attributes** | 12 | Chosen. Each is a finite, positive float32. Lists, hubs' links, checksums, snapshots and the return of a split vertex's edges carried times once they were given the wider payload |

A snapshot thus takes 8 bytes for each time, although they could be packed like its other columns. Format 7 differs from 6 only in a first, negative word of the summary, which is the clock, and only where edges have times.

## Finding what is due

The sizes are worked out for the standard rig, whose lists take 1,100 MiB with times.

| | size | |
|---|---|---|
| Buckets of edges by time, as in a timing wheel | 730 MiB, at 16 bytes an edge | A removal leaves its entry behind, so churn needs compaction. Entries name numbers, which are reused. A restore, a resize and a split would each have to fill it. Not built |
| A deadline for each vertex | 18 MiB | A giant has something due at every tick, and would be read whole. Not built |
| **A deadline for each block** | about 30 MiB | Chosen. A due block is read twice, once to find the arcs and once to remove them |

Deadlines are in buckets of 16 and regions of 2,048, each with its earliest. That needs no allocation, cannot grow under churn, and divides among threads by region.
A deadline may be too early, and new memory is zero, which is due. So loading, restoring and resizing needed no code: the first window reads every block once, as it does anyway for the layers.

Leaves of a hub split and merge inside the kernel that changes lists, which a model without `keep` also runs. So that kernel knows nothing of deadlines.
Afterwards another compares each changed hub's directory and count of leaves with those that it last saw, and makes due the leaves that may have gained arcs.

Arcs expire at the end of a window's changes, in slices of 32,768 for each core. `tests/graph/retention/test_expiry.py` lets a million edges expire at once, and holds that to 6.3 MiB of temporary arrays.

## Exact within a window

Expiring at each tick inside a window would have cut a replay into thousands of small steps. Instead each record carries the clock at its own position, and treats what had expired by then as absent.
That is 16 more bytes in a record, with the time. The log reader could have resolved all but the open removals and saved 8. But then the meaning would lie in routing, and again in the checksum that is worked out apart from it.

## Numbers

All are from a machine that seven other jobs kept at a load of 30 to 85, with 32 cores. Two runs of one command differed by up to 1.6 times, so only the memory and the answers are firm.
No checked row was wrong, but for [one run](bugs/advances_waited_for_a_cut_each.md) in which the oracle had been told wrong positions.

| 8 shares, seed 1 | cores | stream in a window | without `keep` | with `within` |
|---|---|---|---|---|
| `windows steady`: 400,000 updates/s, against 280,000 with `--within` | 8, at high priority | 400 ms | 101 ms, of which 22 to apply; 210 MiB a share | 159 ms, of which 49; 326 MiB |
| the same: 560,000 against 280,000 | 4 | 200 ms | 121 ms, of which 19 | 142 and 225 ms, of which 39 and 63 |
| a one-off script: the steady stream at 200,000, whose removals take the oldest copy, and 87,000 edges a second expire besides | 4 | 240 ms | 66 ms, of which 11; 1,332 MiB | 91 ms, of which 30; 2,182 MiB |
| the same: 800,000 against 560,000 | 4 | 240 ms | 156 ms, of which 26; 1,434 MiB | 207 ms, of which 70; 2,299 MiB |

So memory is 1.55 to 1.65 times. **A window at 70% of the rate takes 1.3 to 1.6 times as long as one without `keep` at the whole of it.**
Under `--within` every edge update is an addition that later expires, so 70% of the rate changes 1.4 times as many edges. An expiring arc takes about 340 ns of CPU to find and 350 to remove, where a change without times takes 200. Its block is a dozen cache lines, and not four.

**Whether a cluster holds at 70% of its rated load has not been shown.** At 4 shares, neither 210,000 with `--within` nor 300,000 without held on that machine: in the last run, threads waited for a core two to three times as long as they ran.
The worker used 1.4 to 1.8 of its 4 cores and peaked at 1,644 to 1,758 MiB, against 1.15 cores and 1,183 MiB. At 8 shares, with 8 GiB for the cluster and its load together, the worker refused all writes.
Its reserve prices a copy of every list and the widening of every block, and both triple with times.

## What did not help

- A loop of its own in `find` for narrow cells with a payload: 160 ms before and 158 after, over eight windows.
- The same in the scan's `collect`: its time stayed at 0.88 of that of the deltas beside it.
- Deltas carry the address of their payload, even where it is only a time. We meant to drop that, but a hub's segment is chosen by a hash that covers it.
