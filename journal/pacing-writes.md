# Pacing writes, and the log's room

**The problem.** Admission stopped all writes at a lag of 2.5 s, and took all that came once the lag was less. Workers report a window at a time, so under overload
writes were taken for about 3 s and held for 3 to 4. Each hold outlasted a write's 2 s, so [what had been stored was then refused](bugs/many_writes_in_flight_slow_the_log.md).

## The design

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

## Windows that are long whatever they hold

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
