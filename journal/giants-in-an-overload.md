# Why admission swung on the large rig, and why a GCN's reads were refused

*The model* is that of `tests/log/sequencer/test_pacing.py`, or a lighter one around the same pacer. Its large rig has windows of 0.2 s, 27 MB/s and an audit every 2 s. Figures are means of 4 to 12 seeds.

## Giants opened the gate

**The problem.** [At full size](runs/where-the-time-goes-at-full-size.md) the rate swung between 28,000 and 1.2M updates a second, and a third of reads were marked. We had blamed the fit of a window's cost.
But between giants the timeline has steady windows of 0.6 to 0.9 s. Every run of long ones follows a giant.

Any giant, even one of 0.2 s, gave 3.7 s of slack, also in an overload. The credit for a running window could double that. Long windows then changed no estimate, and the next giant had its turn as soon as the last was over.

**The rule.** A giant adds to the slack only the time that it really took, which then fades by 0.15 s each second, and is never more than the backlog. In an overload there is no slack, giant or not.

| the model | fresh, before and after | worst lag, s | rate, of the best fresh one | writes that waited 0.2 s |
|---|---|---|---|---|
| twice the capacity, no giant | 99%, 99% | 3.5, 3.5 | 89%, 89% | all |
| with six small giants and one of 3 s | 14%, **91%** | 11.5, 4.8 | 113%, 79% | 81%, all |
| with a small one every 2 s | 0%, **98%** | 9.5, 3.5 | 113%, 80% | 79%, all |
| 85% of the capacity, and one of 2 s | 90%, 90% | 4.4, 4.4 | all of the load | 5%, **none** |
| the same, with the seven | 80%, 82% | 6.5, 6.4 | all of the load | 1%, **11%** |

On a real worker of two cores and 45 shares, offered 400,000 updates a second and six giants in 60 s, fresh reads went from 45% to 78%, and the worst lag from 11.8 s to 4.3. All six giants were saved, where three had been refused.
**But it saved 96,000 updates a second, against 166,000:** stale windows of 2 to 5 s coalesce more, and it did twice the giants. That is one run each, on busy cores, with no oracle. **The large rig has not been run with this.**

Its refusals for memory were 3% of all. It had room for 4.3M additions, and backlogs of up to 10 s, so they probably go with those. A load that fits, at 1.5M a second, would come near that room during a celebrity. The price is unchanged.

## Reads that fit were held back

**The problem.** `gcn-64` [failed a fifth of its reads](runs/wide-models-by-turns.md). In a trace they wanted 30% of the cores. Its windows take most of a second whatever they hold, so the lag passed 1.7 s in each.
Reads then stood back until they averaged a quarter, which refused a fifth of them and freshened nothing.

**The rule.** Reads give back only what they have had beyond their third. And the lag's goal is later by a window's cost, so that dear windows are not run more often than need be.

| the budget's model: the share that reads can have, beside a fixed cost of | 0.1 s | 0.2 s | 0.3 s | 0.4 s | lag, if writes need 65% |
|---|---|---|---|---|---|
| a goal of 1 s | 73% | 49% | 37% | 35% | 1.0 s |
| **and the cost** | 74% | 57% | 45% | 37% | 1.3 s |
| and twice the cost | 77% | 62% | 52% | 43% | 1.7 s, which is too near |

By turns on two busy cores, with 2 shares and no oracle, the failed reads of about 50,000 went from 1,772 and 838 to 845 and 146. Marked ones went from 0 and 169 to 0 and 833. **The standard rig has not been run with this.**
Reads that need over a third are still refused while windows need the rest. A worker cannot tell them from a flood, since it is clients that refuse.

## Smaller changes

| change | what it gained by itself |
|---|---|
| The aim weighs its first lags as a mean does | A load that needs windows of 0.9 s, of which 0.6 s are fixed, was paced for 14 s and not 25. One at the very limit is still paced for over 25 s. |
| Fresh rows are given up at a fixed cost of 0.85 s, and not 0.75 | With 0.7 s the fit kept crossing that line. Fresh reads went from 90% to 99.7%, for a fifth less rate. |
| Writers may have three cuts' worth on its way, if that is over 0.5 s | See below. |

### Slow disks

These are the real writers and sequencer, on the jumping clock of `tests/log/test_many_writes.py`, with one seed. Figures are shares of the workers' rate, of which fresh windows can apply 89%.

| the disk | load | 0.9.0: saved, and seconds stale | before | now |
|---|---|---|---|---|
| syncs of 0.2 s | 70% | 70%, 0 | 70%, 0 | 70%, 0 |
| syncs of 0.1 s, and a stall of 1 s in 4 | 70% | 70%, 0 | 70%, 0; 40 refused | 70%, 0; none refused |
| syncs of 0.4 s | 70% | 62%, 7.9 | 49%, 0 | 53%, 0 |
| syncs of 0.2 s | 130% | 88%, 3.6 | 83%, 1.9 | 82%, 0 |
| a stall of 2 s in 7 | 130% | 82%, 3.1 | 73%, 0.4 | 73%, 0.3 |
| syncs of 0.4 s | 130% | 97%, 18.7 | 68%, 3.0 | **60%**, 1.0 |

So we do save less than 0.9.0 on a slow disk, mostly since it made up for each stall with stale rows. With syncs of 0.4 s, a flood's slowest write waits about 20 s, as before. Five cuts' worth made that 30 s. No real slow disk was tried.

## The sequencer heard late that a window had ended

A worker reports with its probes, and probed only every 0.3 s while the log stood still. But the log stands still exactly when the pacer waits for a report. So a slow window seemed slower, and the next was starved and seemed quick.
It now probes as usual while it has anything to apply. In the model that gave up to 10% more writes, and cut the stale time from about 2% to 0.6%.

| side by side on a quiet EPYC, changing sides | before | after |
|---|---|---|
| from a publication to its report, at p90 | 0.23 to 0.30 s | 0.10 s |
| `128-writes-4x-warm`: saved a second | 24,000, 22,000 | 29,000, 30,000 |
| fresh | 98.9%, 82.3% | 94.8%, 94.3% |
| `16-writes-2x-warm`: saved a second | 257,000, 320,000 | 304,000, 294,000 |
| fresh | 100%, 100% | 98.9%, 100% |

All sampled rows were right. Two runs each show the first two rows, and not the rest.

## What lost, in the model

| | |
|---|---|
| Less slack behind a long window (`24c2efbc`) | It took a fifth to a half off the stale second with which a mild overload begins. But loads at 85 to 90% of the capacity waited a third more. |
| A queue is no overload if the estimate has just doubled | One lag of 2.02 s began the pacing anyway. |
| An overload lasts only while the queue never empties | No change. |
| A work time that grows smoothly with the fixed cost | Windows of 1.6 s got under 95% of a light load. |
| Counting a worker's first window as at most 0.95 s | A slow first window then left 94% fresh, and not 47%. But workers whose windows really are long got 60% of their load for 10 s. |
| A margin of 1.7 deviations, and not 2.1 | 1 to 10% more writes, but under 99% fresh in most cases. |

## What stands in the way

- **Windows vary more than the promise allows.** Bytes do not show a hub's new features, and an overload has already spent the margin: see [the bug](bugs/dear_update_in_an_overload_marks_reads.md).
- **Fresh windows coalesce less.** At width 16 they save 410,000 to 460,000 updates a second, where 0.9.0 saved 602,000 with 37% fresh, on another day. Acknowledging only just before a window begins would allow twice as long ones, but small writes could then not pass.
- [The limits that are met](runs/overload.md).
