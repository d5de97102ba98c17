# A sudden overload first stops all writes, for many seconds (open)

**How it showed.** The lab's `glut` offered 650 batches a second to workers that ran a tenth of the time. A small, steady writer then went 14.1 s without an acknowledgement, around a kill of the sequencer.
At 140 batches a second it was 13.2 s. It got `Overloaded` meanwhile, and nothing was lost.

**Found by.** [The check of 0.3.0's promises](../runs/promises-of-0.3.0.md#runs-that-failed). The load was then lowered, and the rule on failovers came to count refusals as answers.
Both are undone: `glut` is the hard load again, the milder one is `surplus`, and in both only acknowledgements count, for the limits of 2.5 and 4 s.

**Cause.** Admission takes all that comes until the oldest unapplied batch is 2.5 s old, or 160 MiB wait. At ten times the workers' rate that is far more than 2.5 s of their work.
Nothing is accepted until they have applied it, and [pacing](../pacing-writes.md) begins only then. A new sequencer knows neither their rate nor the backlog's age, so it takes such a burst again.

**Options.** None was built.

| option | against it |
|---|---|
| Stop once the backlog is 2.5 s of work, at the rate of the windows so far | Small windows are mostly fixed cost, so healthy bursts would be stopped too. And windows grow tenfold each, so the first that tells the rate is followed by one of 5 s. |
| Let a trickle through during a stop | Lag would have no bound while a worker is stuck. |
| Put the pace and the backlog's age in each cut | It would end the second burst, and not the first. |

**Test.** `test_an_overload_does_not_stop_all_writes_for_4_s` in `tests/log/test_many_writes.py` is expected to fail at ten times the workers' rate, where writes stop for 12.2 s. It has no failover.
`graphtide-lab chaos scenario paced` runs the whole case. With a kill of the sequencer on crowded cores, writes waited 9.4 s in a `glut` and 11.9 s in a `surplus`, and the six promises held.
