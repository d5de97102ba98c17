# One budget for a worker's cores

## The problem

Reads run at a higher priority than the dataflow, so they have to be limited. 0.9.0 did that with [a table of lags](too-many-reads.md#keeping-windows-fresh), above a floor of 300,000 ids a second for each core.
The floor was in ids. At 3.3 µs an id it is the whole core, and wide or cold reads cost that much. A flood of reads at width 128 then left the windows 0.16 of two cores, where they needed 0.45.

## The rule

Every 0.1 s the worker reads its threads' CPU clocks and its lag (`node/worker/budget.py`).

- **Windows** are kept the share of each core with which one of the last one's cost would end before the lag reaches 1 s. They are never kept more than they have asked for in the last second, so a dead peer holds no read back.
- **Reads** get the rest, and at least a third. Among peers it is half, since messages may take a sixth. A turn is charged its CPU time.
- **Past a lag of 1.7 s,** reads that have had over a quarter of the cores in the last 3 s are held to a tenth. So they keep a quarter on average, and reads below that are never held back.
- **Chores** get the time by which a window is shorter than 0.7 s, up to 0.2 s, and at least a tenth of its time. They claim nothing from reads.

[Since then](giants-in-an-overload.md#reads-that-fit-were-held-back), reads keep a third, and the goal is later by a window's cost.

Under a flood of reads the period settles where the integral of cost / (goal - lag) over a window is its cost. That is 0.39 of the goal, whatever the cost.
It has to be well below the 0.8 s at which [the sequencer](pacing-writes.md) aims, or each would make the other give up more.

## What each change gave

These are single runs, with a worker of two cores. **In most, other programs were using the same cores,** so only large differences mean anything.

**Shares in CPU time, by themselves.** Width 128, 500,000 vertices, 20,000 updates and 600,000 uniformly drawn ids a second:

| | updates saved | ids, fresh | ids, marked | cores for windows | worst lag |
|---|---|---|---|---|---|
| 0.9.0 | 15,600 | 83,000 | 221,000 | 0.16 | 7.9 s |
| now | 20,000 | 231,000 | 0 | 0.41 | 1.2 s |

**Standing back,** with the goal lowered from 1.2 s and the running window's cost counted. These three were not timed apart. Eight shares of the marketplace at width 128, after the first 5 s. The last two columns also have the new pacing of writes:

| share of answers that were marked | 0.9.0 | shares in CPU time | and standing back |
|---|---|---|---|
| 100,000 updates and 1.5M ids, cold | 59% | 4.7% | 2.5% |
| 5,000 updates and 2M ids | 0% | 15% | 0% |

Our first model had windows of even cost, and passed without it. Real ones are not even: some gathered nearly four times the usual, probably for a hub. The runs did not all meet such a window, so the table overstates the gain.
In the model, with a window of 1 s every 10 s, it is what brings the marked answers under 1%.

## What it costs

The same eight shares, on cores that nothing else used, with requests of 500 ids. The first four runs took turns. The figures leave out the first 5 s.

| | 0.9.0 | now | now, with no limit on reads |
|---|---|---|---|
| 10,000 updates and 300,000 ids: read p50 / p99, ms | 1 / 4, 1 / 4 | 2 / 4, 2 / 4, 1.65 / 5.3 | 1.64 / 4.6 |
| 5,000 updates and 3.5M ids: fresh ids a second | 1.91M, 2.03M | 1.64M, 1.82M, 1.58M | 0.63M, and nearly no write saved |
| CPU for an id in that flood, µs | 0.96 to 1.09 | 1.01 to 1.23 | |

The modest load had no read refused, and the same median with the limit as without. **But where ids are cheap enough for the old floor to do no harm, a flood gets about 15% fewer answers.**
Each id costs more. Answers now have checksums, and windows are shorter, so the memo is emptied more often. We did not separate the two.

## Why a cold start saved so little

A worker had been seen to save 47,000 updates a second for a minute, where it saves 181,000 when warm. We started one of 64 shares cold, at width 16, into 400,000 updates a second.

| | 0.9.0, 2M ids/s | now, 3M ids/s |
|---|---|---|
| CPU for an id: at first, and warm | 0.79, 0.33 µs | 0.60, 0.26 µs |
| gathers for an update: in the first 12 s, and later | 160, 170 | 160, 150 |
| windows in the first 12 s | 7 | 14 |
| thousand updates saved in each 3 s | 328, 41, 3, 5, 146, 84, 0, 104, 140, 120 | 387, 75, 123, 217, 182, 183, 208, 223, 227, 210 |

The machine was busier in the first run, so compare shapes and not levels.

- Cold windows gather no more. A hidden layer begins with its longest lists.
- Cold reads cost 2.3 times as much, and the floor in ids gave them that time.
- The last layer's cache admits once in each window, and needed about 20 of them in both runs. So whatever makes windows long also keeps reads dear.
- The first burst of writes made windows long, and then writes were stopped and let in by turns.

0.9.0 saved 55,000 a second from the 3rd second to the 24th. **We did not see it stay there for a minute.** At 2.5 µs for a cold id, as at full size, its floor is three quarters of the cores, which would give just the ratio that was seen. That is arithmetic.

## Options that were not built

| | |
|---|---|
| equal priorities, and no limit at all | The kernel would share the cores fairly for nothing, and `priority.py` could go. But [reads were slower](sharing-a-core.md) that way, and a flood would take half. |
| the reads' share is 1 less what the dataflow has lately wanted | A starved dataflow always wants a core. Windows that need a quarter would be kept a half. |
| a share from the last window's cost and a fixed period, with no lag | It oscillates undamped where cost is in proportion to size, and does not see a backlog. |
| a floor of a fifth, or of a half | Rated reads at width 128 took 15% of two cores, which is too near a fifth. With a half, a flood of reads would get writes refused at half their capacity. |
| standing back whenever reads queue | Once held back they do queue, so modest reads would stay held for as long as rows were stale. |
| deleting `Setbacks` | A giant's worst lag would grow by most of a window. It now acts only after a window of over 1 s, so that an overload does not set it off. That was not timed. |

## What is left

- **With too many writes as well, under 99% of answers were fresh:** 97.5% at width 128, and 68% at width 16 and 64 shares, where windows stayed near 1 s.
- A cache admits nothing while no window runs. So a worker that restarts on a graph to which nobody writes stays cold.
- Reads with `assuming`, and the fetching of the log, are measured as "other" and are not limited.
- Nothing here was measured with several workers in a replica, or on the large rig.

## One priority for all threads: tried, and undone

We wanted the budget to replace `priority.py`. In `dc2648ad` the dataflow is not niced, the kernel shares each core evenly, and the budget only moves that line.
A worker of six cores with 8 shares was offered 770,000 updates and 1.2M ids a second, from two readers, on a quiet AMD EPYC. Old and new ran by turns, one run for each figure.

| the dataflow's niceness | read p50, ms | p99 |
|---|---|---|
| 10 | 9.7, 10.0, 10.2 | 37, 41, 39 |
| 5 | 11.1 | 83 |
| 0 | 21.7, 25.6 | 133, 143 |

So `priority.py` stays. One thread at a time serves a connection, so a busy connection needs most of a core, and half is too little.
Only a worker of one core among peers is no longer niced, since its whole replica waits for it. **That was not measured.**

That commit also rested until the period was 0.7 s while reads queued. Floods of reads then got 972,000 and 399,000 ids answered at widths 16 and 128, for 777,000 and 338,000.
But at width 16 the writes beside them fell from 118,000 to 89,000, probably because the sequencer took such periods for full windows. The rest now goes up to 0.4 s, which has not been timed.

The rest between windows is now the budget's too (`Allowance`), and chores get only their tenth while rows are late for lack of cores. What remains of the worker's `pacing.py` is `setbacks.py`.
Its limit used to stay near the usual window for eleven windows, which a worker near its capacity cannot afford. Each limited window may now be 1.5 times the last. That is by reasoning from a run of the large rig that never caught up, and was not timed.
