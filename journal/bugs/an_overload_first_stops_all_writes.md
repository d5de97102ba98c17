# A sudden overload first stops all writes, for many seconds

**How it showed.** The lab's `glut` offered 650 batches a second to workers that ran a tenth of the time. A small, steady writer then went 14.1 s without an acknowledgement, around a kill of the sequencer.
At 140 batches a second it was 13.2 s. It got `Overloaded` meanwhile, and nothing was lost.

**Found by.** [The check of 0.3.0's promises](../runs/promises-of-0.3.0.md#runs-that-failed). The load was then lowered, and the rule on failovers came to count refusals as answers.
Both are undone: `glut` is the hard load again, the milder one is `surplus`, and in both only acknowledgements count, for the limits of 2.5 and 4 s.

**Cause.** Admission takes all that comes until the oldest unapplied batch is 2.5 s old, or 160 MiB wait. At ten times the workers' rate that is far more than 2.5 s of their work.
Nothing was accepted until they had applied it, and [pacing](../pacing-writes.md) began only then. A new sequencer knew neither their rate nor the backlog's age, so it took such a burst again.

**Fix.** The burst is still taken, since nothing yet tells it from a healthy one. What follows it has changed.

| change | why |
|---|---|
| A stop lets a trickle through: a quarter of its backlog, over 60 s. Each writer is offered an equal part of the credit, and one is offered half of it twice a second | Small writes always fit, and some large ones do. The bound is a part of the backlog, so it holds for slow and for stuck workers alike |
| The trickle's age counts from when the workers reach it | Or each stop would bring about the next |
| While writes are paced, a tenth of the pace lets small ones pass the queue | That queue can be 2.5 s long, which is all that a failover may take |
| Each cut has the pace, and the first 10 s of an outage keep it | A new sequencer has no reports at first, which looks like an outage |
| Each cut has the backlog's count of additions | A new sequencer took every inherited update for an addition. In a `glut` it counted 6.96M against room for 6.66M, and the steady writer waited 8.6 s |
| While workers lag by 0.5 s, a fifth of their room is kept for writes of up to 256 additions | A burst took all the room, the next report was 1% lower, and every write was refused with "worker-0 is at 31% of its limit" until the window ended. A tester had seen that message too |
| Clients' shares begin small after a stop or a failover | Writers that had waited were not counted, so each was told to store for all. In the model that held up a small write for 1.2 s |

**Options.**

| option | against it |
|---|---|
| Stop once the backlog is 2.5 s of work, at the rate of the windows so far | Not built. Small windows are mostly fixed cost, so healthy bursts would be stopped too. And windows grow tenfold each, so the first that tells the rate is followed by one of 5 s. |
| A trickle at a fixed rate | Not built. Lag would have no bound while a worker is stuck. |
| A trickle over 30 s | In the model, the stop after a tenfold burst took 27 s. |

**Test.** `tests/log/test_many_writes.py` has the stop, the small writer and the failover, on a clock that jumps. The last three of `tests/log/sequencer/test_admission.py` have the bound and the room.
The model's workers now take time in proportion to a batch's size, which changes nothing for its earlier tests.

`graphtide-lab chaos scenario paced` runs the whole case. In one run of its 13 faults on a busy machine, the six promises held, and the steady writer was never refused. In 11 it kept the limits on time.
In two it waited 4.7 and 6.2 s, while the control's own syncs were late by up to 0.8 s. A repeat of those two, beside other clusters, failed too: a write took 6.4 s, and three were refused for room, by a worker whose share of memory was 1.2 GiB and falling. So the whole scenario has not been seen to pass.

**Cost.** The backlog of a first overload can be a quarter larger, so rows are marked for longer. The bound is in bytes, so a trickle of dear updates adds more than a quarter to the time.
Cuts have two more numbers, and answers one. Writers that were paced stay so for up to 10 s of an outage.

**Since then,** the burst, the stop and the trickle have been replaced by [one rule](../pacing-writes.md), which takes no burst. The figures below are from before that, and the test still fails.

**Still open.** With syncs of 0.4 s the model's small writer waits 5.1 s around a failover, and 1.3 s without one. With 0.8 s those are 9.9 and 2.5 s. `test_nor_for_4_s_by_a_failover_on_slow_disks` is expected to fail.
A writer gives a lost commit three times the usual latency, up to 3 s. Its enquiries are then given up too soon for a slow answer, until the silence has lasted four times as long as one.
We tried leaving earlier enquiries open while repeating them. That gave 4.6 and 7.4 s, which still misses the limit, so it was not kept. The case of little memory has no test.
