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
