# Holding small writes back in `serve`

## The problem

One write and one read in `serve` took a user 3.3 ms, and the goal was 0.5. [The table of interfaces](the-table-of-interfaces.md) found 3.0 ms, of which the write took 2.4.
Each write ran a window, and a window's hundreds of Python calls take about 2 ms however little it changes.

The work itself is small. One edge and two layers make four rows, from about 80 gathers, or some hundreds at a busy vertex: 5 to 20 µs.
Checking the caller's arrays and giving the write its position take about 55 µs. So the limit in Python is about 0.1 ms.

## The options

| option | |
|---|---|
| Cut a window's fixed cost | Not tried for this. It is spread over routing, checksums, the graph, each layer and the publication, and would have had to fall sixfold. |
| Run the window at the next read | Not built. It helps a run of writes, but not a write and a read by turns. |
| Run it on another thread | Not built. The read would wait for it. |
| **Hold small writes, and read through an overlay** | `replay` already lays events of any op over a graph, with a window's bits. That code moved to `overlays/blocks.py`, and both now use it. |

A window runs once 256 updates have been held. Each read counts as one, and as one more for every four ids, so a large read gets a window, and reads do not go on paying for an old write.
A vertex's removal, `edges`, `features`, `assuming` and any read that needs over 32,768 arcs get a window too. The 256 is an estimate, and we tried no other value.

## What each change gained

GraphSAGE of width 64, on 50,000 vertices and 500,000 skewed edges. Each step adds a newly drawn edge and reads both its ends. Four cores of a busy Zen 5, in one process, by turns.

| | steps | median, ms | mean, ms |
|---|---|---|---|
| a window for each write, on a thread that is used again | 90 | 1.93 | 2.48 |
| held writes, and a new thread for each call, as before | 1,500 | 0.42 | 0.49 |
| **held writes, and a thread that is used again** | 1,500, three times | 0.30, 0.26, 0.20 | 0.37, 0.33, 0.24 |
| held writes, on the caller's own thread | 1,500 | 0.15 | 0.20 |

The means include the windows, which took up to 9 ms. We left the last row, since Ctrl-C could then strike in the middle of a change.

Waking the other thread is what suffers on crowded cores. With `within`, and the whole suite running on the same cores, the medians were 0.38, 0.77 and 0.51 ms, and 0.26 with no thread.

## What it costs

Overlays have kernels of their own, which a notebook with a few writes should not have to compile. So the first 100 windows are run as before.
The next read loads those kernels, which took 30 ms. On a machine that has never compiled them it does that, once, on all cores.

If a window fails, as for lack of memory, the error may now reach a later call than the write that caused it.

## How it was checked

`test_held_writes.py` compares every read with a worker that runs a window for each write, with all five ops, times and `latest`. We also ran it for 152 further combinations of ten models, two sizes and new seeds. No bit differed.

## In 0.10.0

All the above was measured on a tree that was never released (`cb3d18e0`), and has now been ported. Three things differ:

- A model with ids that are text still runs a window for each write. Held ids would need names that the graph does not have yet.
- Writes of `x` alone are completed from the stored rows, as in `replay`.
- Kernels that the cache lacks are compiled on one core.

At width 128 with `within`, on four cores that a benchmark was using too, one edge took 0.14 ms, and with a read of its ends 0.55 and 0.91 ms in two runs. A vertex's removal, which still runs a window, took 4.8 ms.
