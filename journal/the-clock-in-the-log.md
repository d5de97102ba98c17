# The clock in the log

## The problem

Edges expire by a clock, and every replica, replay and restored copy must expire the same edges at the same position. Expiry cannot be undone, so one machine
whose clock jumps a year ahead must not empty the graph. One whose clock is behind must not stop expiry, or give new edges old times.

The log already had a clock, `clock_ms`, but that counts only the time for which some sequencer has been active. It stands still in an outage, and knows no date.

## Where the time is kept

None of the rejected options was built or measured.

| option | verdict |
|---|---|
| Each worker reads its own clock | Replicas would differ, and so would a replay. |
| Writers stamp their batches | Nothing expires while nobody writes, and any client's clock could empty the graph. |
| Ticks are batches, written by some process | That costs a stored record and a commit for each tick. Edges between two ticks get one time, so `latest` would order them by id and not by arrival. |
| **Each cut carries the time of its positions** | Chosen. Every log reader already reads every cut, and checkpoints, trimming and failover already carry what cuts say. It adds 10 bytes to a cut. |

A cut without positions repeats the time before it, or else one position would have two times. If the clock has had no position for 250 ms, the next cut takes one: a *tick*.
Cuts come every 100 ms, so an idle cluster ticks every 300 ms. `advance_clock` is a request for a tick. It needs no writer's identity, since a maximum can be repeated.

## Where the time comes from

| option | verdict |
|---|---|
| The sequencer's wall clock | One machine moves it. |
| The sequencer's monotonic clock, added to the last cut's time | It loses every outage, and drifts for ever. |
| A limit on each step | A week's outage could not be told from a wrong clock. |
| The servers' timestamps on stored records | They are the stream leader's, which is as a rule on the sequencer's machine. |
| Times in the log nodes' health reports | Their age is not known, so two old readings could be combined. |
| **Ask all three, and take the second highest** | Chosen. Each sequencer asks every 150 ms, so a standby is ready when it takes over. |

The second highest of two is the lower. So with one node behind, a failover stopped the clock until the dead node was back. That is two faults, but a wrong clock
lasts for weeks and restarts are routine. Each node therefore also reports its monotonic clock, and with two answers votes for the last agreed time plus what it has counted
since. The result is capped by the higher wall clock. We first meant to use the sequencer's own monotonic clock as the third vote, but then a machine whose two clocks
jump together has two votes.

Between answers the sequencer counts on by itself for at most 0.5 s, so that consecutive writes get rising times.

## What the first design missed

- **The first cut after a long stop** had the old time, since no clocks had been heard yet. Its edges would have been stamped a week ago, and expired at the next tick: acknowledged, and lost.
  So writes wait while the last agreement is over 1.25 s old, and batches with times wait until the sequencer has read the cluster's description.
- **A client cannot judge "over a day ahead",** since its clock may be the wrong one. The sequencer sees every stored batch anyway, and judges it against the time of the cut.
  The write is then withdrawn like any refused one, or a delayed attempt could be applied once the clock had moved on.
- **A connector bookmarks a batch before it sends it.** A refused batch would have stopped it for good, and a corrected file would have "differed from what was ingested".
  So it asks for the limit first. The limit only rises, so it asks again only for a time beyond the last answer.
- **Debezium's keyed state must not depend on when a record is read.** A row that is too far ahead goes to the dead-letter file, but stays in the state, as it would in a later rebuild.

## Times in batches

With `keep`, every update has 8 bytes of time, even if all are the default: 26 bytes, against 18. Leaving out a column of defaults would save 31% of such batches' bytes. But the feed and the windows budget
their memory by a batch's stored size, and a batch that fitted without times could be too large with them. Without `keep`, batches and model files have the same bytes as before.

## Measured

Two runs on a busy machine, with two whole copies and `within` of 3 s. One log node's Python processes had their wall clock moved by 400 days. Three writers and two readers ran while
the active sequencer's node was killed three times and paused twice, for 4 s each. Every sixth read was checked against the oracle.

| the wrong clock | writes, none refused | rows checked, none wrong | reads' clocks behind real time: median, p99, most |
|---|---|---|---|
| ahead; its node led in two of the five faults | 3,327 | 35,100 | 28, 768, 1,083 ms |
| behind; its node led in one | 3,544 | 37,800 | 27, 678, 807 ms |

No position had two times, and no clock was ahead. No cut is made during a failover, so the clock stands still for as long as that takes.
Debian's libfaketime was no use for this: under it, Python 3.11's `time.sleep` fails with EINVAL.

Without `keep`, checking and encoding a batch took 14.1 µs against 12.5 before for one edge, and 18.1 against 16.6 for 1,000. Those are the best of three alternating runs, whose worst were
23.0 and 20.6 µs for one edge. The likely cause is telling op 4 apart.
