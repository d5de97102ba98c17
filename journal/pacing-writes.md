# Pacing writes, and the log's room

## One rule, in seconds of the workers' time

**The problem.** In any lasting overload about half of all rows were marked: the pacer aimed at windows of 1.2 s, and the lag is two windows. It began only after a stop at 2.5 s of lag,
and before that 160 MiB were admitted whatever the workers' speed. Six rules had grown around that: the burst, the stop, the trickle, the pacer's start, its end, and giving it up.

**The rule.** A record batch is accepted when the work ahead of it is less than a window of 0.83 s. That work is the backlog at its measured cost, less what the workers should have done since they reported.
The second term is what spreads an overload evenly, with no bucket. The sequencer times each replica's windows from its reports, and fits a fixed time and a time for each byte to the last six.

The figures are from the model in `tests/log/sequencer/test_pacing.py`, with windows of 0.8 s unless they say otherwise. Its windows vary by 8%, and the best rate is that of windows of 0.9 s.

| part | why, and what it gains by itself |
|---|---|
| 0.5 s of slack, until rows go stale or writes queue behind a long window | A load within its rating has long windows too. With 0.7 s, a jump to four times the capacity had a worst lag of 3.7 s, and with 0.5 s it had 2.5 s. Neither held back a healthy load |
| A window of under 1 s lowers no estimate, unless writes were waiting | One window that took 0.5 s more than usual held writes for 0.64 s. Now it holds none |
| The first guess is 0.5 MB/s a core, and any window of over 0.55 s replaces it | With the fall limited to a quarter for each window, a worker twelve times slower than the guess lagged by 9.7 s. Without the limit, by 2.7 s |
| The fixed time resists change while windows are full | Their sizes then differ only by chance. The fit found 0.54 s where there was 0.3 s, and the next window took 1.12 s |
| In an overload, no more counts as done than the present window holds, and one lucky window raises nothing | Seen on a real worker: a slow window was followed by a larger one. With windows that vary by 20%, fresh reads went from 94 to 97.5% |
| A window that is 2.7 s old admits only small writes | Bytes are a poor price for a few dear updates, and for a worker that is stuck |
| Small writes pass, up to a tenth of a window in the backlog | It replaces the trickle and its three timers |
| `ingest` and connectors get no slack, and cut batches to half a window | Their source can wait. The same flood that marks rows for a moment from a client marks none from them |

| option | against it |
|---|---|
| Workers report a window's fixed and marginal cost | Not built. They do not know either without the same fit, and their own time leaves out fetching, saves and reports, which all count as lag |
| Bound only the backlog's size | Not built. Large and empty windows would alternate, and the workers would idle while each report travels |
| Admit a whole window just before it begins, so that windows could be 1.6 s | Not built. One small write that passes would wait for two of those |
| Windows of 0.85 s | With the weaker inertia, 4 to 5% more where the fixed time is 0.3 s, but 89% fresh in place of 95% when windows vary by 20% |
| Take away the slack as soon as writes queue | The first seconds stayed fresh. But a healthy load that merely began above the first guess would be taken for an overload |
| Keep the pace through any outage that begins with a queue | A burst in the second before a dead worker is missed would be held to the guess for 10 s. So the queue must have been there when a window ended |

**On a real worker.** `graphtide-lab overload`, at width 128, with 2 shares on 2 cores of a machine whose other cores were busy. The warm best was 40,000 updates a second, found once. One run each.

| window, s | small writes may pass | load | goodput | reached after, s | fresh | calm after, s |
|---|---|---|---|---|---|---|
| 0.8 | a quarter | 4 times, warm | 86% | 10 | 98.7% | 2.6 |
| 0.8 | a quarter | 4 times, cold | 84% | 11 | 100% | 4.7 |
| 0.8 | a tenth | 4 times, warm | 84% | never | 99.7% | 4.1 |
| 0.85 | a tenth | 4 times, warm | 93% | 16 | 99.5% | not within the run |
| 0.85 | a tenth | twice, cold | 94% | 15 | 100% | 2.9 |
| **0.83** | **a tenth** | 4 times, warm | 101% | 3 | 99.7% | 2.1 |
| **0.83** | **a tenth** | 4 times, cold | 73% | 16 | 93.3% | 2.1 |
| **0.83** | **a tenth** | the same, again | 74% | never | 96.1% | 3.6 |

So a cold start into four times the capacity misses both 85% and 99%. The cause is not known: the worker's own code also changed between the rows.
Runs differ by more than these settings do, so the choice among them is not proved. Refusals took 2.01 s in all. Width 16 has not been run this way.

**What is left.** Where the fixed time is 0.6 s, windows of 0.8 s apply only about 70% of what those of 0.9 s would, and a load that needs the latter can be refused.
A load that begins at once, at several times the first guess and with dense windows, waits up to 2.4 s in its first 6 s. The price is for each byte, so a sudden change to dearer writes costs a few long windows.
PostgreSQL's first copy is staged before it is sent, so its batches are not cut to a window.

## Aiming by the lag, and refusing quickly

The tests had been loosened to fit the rule above. Made as strict as in 0.9.0, they needed these changes. The figures are from the model.

| change | why |
|---|---|
| The aim is 0.8 to 1.2 s, by the mean and spread of the lags that full windows have had | With even windows and 0.3 s of fixed cost, 0.83 s applies 64% of the workers' rate, by arithmetic. Now 68% is accepted, within 3 points in each second. It also allows for workers that take in more after their apply phase |
| With slack, the backlog is priced at the rate of the longer windows that the slack allows | A load with a high fixed cost was held back though its rows were fresh |
| One window that is three times as slow as the last changes no estimate, nor does the very first | A pause of a quiet worker set the pace to 20 kB/s, and a fleet's first window to that of its first batch |
| A short window lowers the estimate if its size and time have both doubled | A flood's windows grow fourfold each time. Fresh answers after 5 s went from 89% to 99% at worst, over four seeds |
| A queue that lasts through two windows is an overload | A cold flood kept its slack for 7 s, and then lagged by 3.1 s |
| Small writes pass at an even rate, and not in a burst at each report | Seconds varied between 63 and 74% of the workers' rate |
| After a write has waited 2 s in vain, its client holds others for 0.25 s, until none has been refused for 2 s | The queue took over 5 s to drain after a flood |

Moving only half way to each new fit gained nothing. A fixed time that does not fade made the pace less even. An aim that may fall to 0.5 s was in the runs below, and we then raised it, without a run.

**On real workers** of two cores, old and new by turns on a quiet AMD EPYC, with four clusters side by side. One run each, with unchecked answers. The new one is `dc2648ad`, whose dataflow [was not niced](one-cpu-budget.md#one-priority-for-all-threads-tried-and-undone).
The loads are multiples of 0.9.0's capacities in [the earlier series](measuring-overload.md). These runs reached less than those, and capacities were not found anew, so we give no goodput.

| case | done, before | after | fresh | median acknowledgement, s | calm after, s |
|---|---|---|---|---|---|
| `16-writes-4x-warm` | 286k + 40k | 293k + 40k | 100%, 98.9% | 2.0, 0.10 | never, 0.5 |
| `16-writes-4x-cold` | 242k + 40k | 351k + 39k | 100%, 100% | 0.9, 0.08 | 2.8, 0.8 |
| `16-writes-2x-full` | 7k + 39k | 334k + 42k | 100%, 100% | 2.1, 0.33 | never, 0.5 |
| `16-reads-4x-warm` | 118k + 777k | 89k + 972k | 100%, 100% | 2.1, 0.43 | 2.4, 0.9 |
| `16-both-4x-warm` | 147k + 1,099k | 87k + 1,242k | 100%, 100% | 1.6, 0.08 | 2.5, 0.7 |
| `128-writes-4x-cold` | 21k + 40k | 17k + 41k | 99.8%, **92.4%** | 1.0, 0.09 | 2.2, 0.3 |
| `128-reads-4x-warm` | 5k + 338k | 5k + 399k | 100%, 100% | 0.07, 0.07 | 1.0, 0.2 |
| `128-both-2x-warm` | 12k + 152k | 10k + 269k | 99.6%, 99.7% | 1.8, 0.25 | 4.7, 0.2 |
| `128-both-2x-cold` | 15k + 131k | 8k + 126k | **90.1%, 92.9%** | 1.9, 0.50 | never, never |

The refusals of a flood's first 2 s still take 2 s, so their p99 was 2 s in all but two of the cases that had any.

**Two tests contradict each other at two cores.** One gives 75 MB/s to windows of 0.95 s, and allows no wait. The other lets stuck workers have 3 MB. For the first 0.95 s the sequencer sees the same in both.
So the first now has 160 cores, as a fleet with such windows has. At two cores, 5 MB/s waits only in its first 5 s.

**Still open.** A load that needs windows of 0.9 s, of which 0.6 s are fixed, can stay paced for over 30 s once the first guess has held it back. A cold flood at width 128 still misses 99%.

## The first design, which this replaced

**The problem.** Admission stopped all writes at a lag of 2.5 s, and took all that came once the lag was less. Workers report a window at a time, so under overload
writes were taken for about 3 s and held for 3 to 4. Each hold outlasted a write's 2 s, so [what had been stored was then refused](bugs/many_writes_in_flight_slow_the_log.md).

After the first stop, the sequencer runs a leaky bucket at the workers' rate. A stored record batch draws a ticket, and its writer is told when to ask again.
Each client may have only its share of half a second of work stored and waiting. The rest waits in the client, and is refused there, at no cost to the log.
The stop itself later became [a trickle](bugs/an_overload_first_stops_all_writes.md).

The load below is that of `tests/e2e/test_many_writes.py`: 16 writes of 20,000 rows in flight, and then 1,200, with clients and cluster on the same two cores of a busy machine. Each row includes those above it.

| | runs | the flood saved, of the usual | slowest refusal, s | |
|---|---|---|---|---|
| stop and go, from the bug's entry | 7 | 50 to 130% | 7.4 to 8.9 | |
| the best rate of three windows, as in BBR | 4 | 52 to 109% | 7.1 to 7.8 | Still seconds with no write. The best window was the one during a stop, when the workers had the cores to themselves: the pace reached 148 MB/s, for workers that did 30 |
| the mean rate of 4 s; answered requests count towards a write's 5 s | 3 | 89 to 98% | 3.4 to 4.0 | We took this for done |
| the pace does not fall while workers have little to do | 6 | 69 to 116% | 4.6 to 6.2 | An idle moment cleared the history, and one small window then set the pace to 1.2 MB/s |
| the rate is by busy time; the pace corrects half of the backlog's error; tickets for 3.5 s | 6 | 68 to 100% | 6.2 to 7.3 | In the three that were traced, 40 to 70 MB were still stored in vain |
| **a client takes back what it has queued when its share shrinks; tickets for 2.5 s** | 6 | 74 to 99% | 4.0 to 5.1 | 0 to 11 MB, likewise |

### Windows that are long whatever they hold

A dense pass takes as long for one update as for a million. If that is over the 1.2 s aimed at, each window lowers the pace, and so the measured rate, without end.
No rule on lag alone can tell this from overload, since both have windows of the same length. It takes an experiment, and the falling pace is one:
when two windows take as long as an earlier one of twice their size, pacing is given up for 30 s. Fitting a line to sizes and times was not tried: reports are 0.1 s apart, and the rate varied fourfold.

**The cost.** Shorter windows spend more on their fixed part. If that is 0.3 s, paced workers apply 75% of what endless windows would, by arithmetic.

## The log's room

16 GiB is 452 s of 1.5M updates a second, and the log must span two saves of five minutes each.

| option | |
|---|---|
| a limit in proportion to the snapshot's size | not built: it would refuse writes while a store is down, with a terabyte free |
| **the disk is the limit, and snapshots hurry** | The rule for full disks was there already. At a third of the room the sequencer asks for the snapshots that would free half of the log |

The backlog allowed in an outage was 128 MiB a core, which is 80 s on the large rig. A restart takes time in proportion to the graph, so it is now also 2 bytes for each arc: 24 GB there, or ten minutes.
The workers' room for additions is a limit of its own, and may well be met first.
