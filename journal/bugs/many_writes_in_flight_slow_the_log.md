# With 1,200 writes in flight, less was saved, and refusals came late (open, fixed in part)

**How it showed.** Forty clients in one process kept 30 writes of 20,000 rows each in flight, on full cores. In three runs, 58, 38 and 111% as much was
saved as with 16 in flight, and a refusal took up to 11 s. At `4293658` it was 62%. Nothing was lost or doubled.

**Found by.** The check of the promises (P38 and P39), and a tester of the first fix.

**Cause.** A client went on storing its queue after the sequencer had said to wait, and then refused those writes: 36 to 44% of all that it stored.
Its waits added up, 2 s for the workers and 5 s for each time in the queue. Its rests before repeating an unanswered append had no limit at all.

**Fix.** A queued write that is being held back returns to the gate, unstored. One allowance of 5 s covers all three waits.
In 16 runs with the cluster on two cores and the clients on a third, the flood saved 71 to 101% as much, 88% on average, and the slowest refusal took 5.6 to 7.0 s.
What is over 5 s is spent on requests to the log, which the allowance leaves out so that an outage refuses nothing. With other tests on those cores it was 9.7 s.

**Test.** The last five of `tests/log/test_congestion.py`, and `tests/log/test_many_writes.py`. That runs the real writers and sequencer against a model of
the servers and workers, on a clock that jumps. It gives 56% and 8.0 s without the first fix, and 92% and 5.4 s with both.

**Open after that.** `tests/e2e/test_many_writes.py` runs that load on real processes, with the clients on the cluster's two cores, and was expected to fail.
The model cannot stand in for it: it has no real servers, charges nothing for the clients' CPU, and counts until the last write is applied.
With both fixes it failed six runs of seven. In four the flood saved 56 to 68% as much, where it asks for 70%. In two a refusal took 7.0 and 7.2 s, where it asks for under 7.
How much of that is the cluster's doing is not known. Workers that are behind take writes in bursts, up to 7 s apart, so its count over 10 s ranged from 445 to 975 with no flood at all.
The clients use 6 of 42 core-seconds, and their event loop stalls for up to 1.2 s. `overload_keeps_the_pace` in `checks/strict/bounds.py` gives them a core of their own.

**Measured since.** In seven more runs, with an idle log beside them on the same cores, the flood saved 50 to 130% as much, and refusals took 7.4 to 8.9 s.

- The cores are full in both phases. The niced dataflow nearly stops while writes come, so they are taken for about 3 s and then held for 3 to 4 s. Ten seconds hold one such burst, or two.
- Each hold outlasts a write's 2 s. So what was on its way to the log when it began is stored and then withdrawn: 10 to 20% of the flood's appends, against 3% without it.
- The first phase fell into the 8 s after the workers had joined, in which they reported no lag, even if they had caught up. Writes then went on at a lag of 5 s. [That is fixed](writers_run_ahead_of_workers_that_have_just_joined.md).
- The clients take three times the CPU, and save next to nothing in their first 2 to 3 s. One enquiry, append, commit or withdrawal takes up to 1.9 s, and none of those counts towards the 5 s.

**Tried.** Taking writes again once the backlog is 2 s of the workers' recent work, however old it is. Two of those runs had it, and gave 108% and 50%, so it was not kept.
Not tried: counting answered requests towards the 5 s, and pacing writes at the workers' rate in place of stopping them.

**Second fix.** Both of those: see [pacing writes](../pacing-writes.md). In six runs of the test's load, the flood saved 74 to 99% as much, and the slowest refusal took 4.0 to 5.1 s.
The test lost its expected failure, and then failed often on a shared machine: with 62 and 67%, and once with a refusal after 7.2 s.

**Where it goes.** Of 30 core-seconds, the flood's clients took 5.9 where the others take 1.9. They make about 6,000 calls in place of 750, and each is checked and copied before it can wait.
The log nodes' own processes take 1 more. That leaves about 82% for the rest. On top of that, the pace swings by half from second to second, and the usual count alone ranged from 464 to 687 as the machine's other load changed.
The slowest refusals that we traced had waited 4.4 s at the gate, in the queue and at the gate again. They were then stored, paced and withdrawn, and their appends did not count towards the 5 s.

**Third fix.** We did not measure these apart on a cluster.

| change | by itself |
|---|---|
| Held writes sleep, and one task asks the sequencer for all. Each used to wake 10 or 20 times a second. | 1,000 held writes take under 5,000 callbacks, from 23,191 |
| `check` makes fewer copies, and additions are counted only when room may be short | `check` and `encode` of 20,000 rows take 0.5 ms, from 0.9 |
| An answered append counts towards the 5 s, and a write with under 1 s left no longer waits for a share | on a clock that jumps, a refusal after under 5.2 s, from 5.5 |

| with each request traced | the flood saved | slowest refusal, s | its clients' CPU, s |
|---|---|---|---|
| before, 6 runs | 81 to 117% | 4.2 to 6.0 | 5.6 to 6.1 |
| after, 6 runs by turns with those | 91 to 106% | 3.7 to 5.1 | 5.2 to 5.6 |
| after, 12 more, beside other tests | 73 to 153% | 3.5 to 4.7 | |

**Still open.** Refusals now have a margin, but no gain in throughput is shown, and 73% is too near the limit. So the test is expected to fail again, though not always. Its limits, load and cores are the same.
Refusing a write before it is copied was not tried: callers that retry would call five times as often. `tests/log/test_waiting_writes.py` has the tests of the third fix.

With [the trickle](an_overload_first_stops_all_writes.md), four runs on a busy machine saved 83, 88, 111 and 116%, and the slowest refusal took 3.5 to 4.1 s.
The flood's clients took 5.0 to 5.3 of the 30 core-seconds, and the others 1.7 to 1.9, which accounts for a loss of 12%. The rest is the swing between runs. Four runs do not show a sound margin.

**Cost.** A write that has waited for the workers has that much less time in the queue. Among more than eight writers, one whose appends go unanswered
is refused after 5 s of rests, like those that are queued behind it.

## Slow refusals, at `e9eb6338`

In four runs of the test, the slowest refusal took 8.3, 8.1, 6.8 and 5.9 s, where its limit is 7. Earlier builds of 0.10.0 took 4.1 to 6.0 s on idle cores, so this may be a regression. We did not find the cause, and a run of `d4c60629` beside these did not finish.
For a while that limit was made part of the expected failure, which was wrong. It is an assertion again, as it was. **It can still fail.**

**Where the seconds went.** We traced each step of each write. Nearly all are in the client. The clients' event loop stalls for 1 to 2 s while 1,200 callers copy their writes, and any request then takes 1 to 2 s.

- The 5 s were added up from pieces. A wait in which any request went unanswered was left out, as if for an outage.
- A write could begin to be stored at the very end of them. Its append, commit and withdrawal then came on top. About 100 of 700 appends were withdrawn.

**Fourth fix.** All runs were on a busy machine, whose load varied much, so they do not rank the rows. Each row includes those above it.

| | slowest refusal, s | the flood saved, % | clients' CPU, s |
|---|---|---|---|
| before | 6.4, 9.1 | 76, 62 | 6.6 to 7.6 |
| Time is kept back for the steps that are still to come, by the sequencer's latency | 6.4, 7.2 | 46, 49 | 6.7 to 7.7 |
| The wait goes by the clock. Only 1.5 s of requests that all go unanswered are an outage (`5a52d9de`) | 5.5, 5.4 | 70, 84 | 6.9 to 7.0 |
| In a flood, unnamed writes behind a full share are refused before they are copied | 7.6, 6.4 | 81, 106 | 4.7 to 5.7 |
| The queue for the log also goes by the clock, and also turns writes away (`86976389`) | 5.7, 3.8, 3.8, 5.4 | 33, 145, 95, 89 | 4.3 to 4.9 |
| **Less time is kept back, and whatever was stored is committed once (`99847805`)** | 5.3, 5.7, 5.5, 3.7 | 87, 83, 52, 56 | 4.7 to 5.1 |
| the same, untraced, beside the next row and changing sides | 5.3, **7.3**, 6.4, 5.8, 5.7 | 74, 64, 108, 76, 84 | |
| before, untraced | 5.8, 5.9, **8.1**, 5.2, 5.9 | 79, 128, 52, 121, 100 | |

**So side by side no gain is shown, and less may be saved.** The run of 7.3 s was not traced. On a clock that jumps the gain is plain: with a sequencer that is silent for two thirds of the time, a refusal took 26.9 s, and now 5.8.

**Why less is kept back.** We tried the model of `tests/log/test_many_writes.py` with the client's handling of late answers, 4 and 20 clients, and one seed. With up to 3 s kept back and syncs of 0.8 s, 20 clients saved nothing.
Each writer asked once and withdrew, so newcomers always queued behind places that nobody would use. A place also expired in 1 s, before its writer could ask again. It now lasts three cuts.

| syncs, and load | saved before, % | now | slowest refusal before, s | now |
|---|---|---|---|---|
| 0.4 s, 50% | 39, 44 | 37, 42 | 8.4, 7.6 | 5.9, 6.5 |
| 0.4 s, 130% | 53, 72 | 52, 76 | 7.9, 8.7 | 5.4, 8.6 |
| 0.8 s, 50% | 23, 27 | 20, 31; and 2, 0 with places of 1 s | 13.6, 24.1 | 8.2, 9.4 |
| 1.2 s, 50% | 3, 17 | 10, 24 | 17.7, 20.6 | 14.5, 18.1 |

**What is left.** A write that is stored late, before its client has heard of any pacing, still needs a commit and a withdrawal, each as slow as the client's stalls.
A commit could say that it is the last, so that the sequencer withdraws it in the same step. Leaving the withdrawal out is not safe, since two sequencers may hear one commit.

**Another comparison,** of `5d39f1e6` with and without those three commits. Six copies of the test's load ran at once, each on two cores that nothing else used, and changed sides. They shared a disk that was slow at the time, so the usual number of writes ranged from 27 to 528. Three runs were cut off.

| | slowest refusal, s | the flood saved, % | usual writes |
|---|---|---|---|
| without | 8.6, 9.6, 17.9, 5.3, 7.8 | 66, 45, 38, 75, 140 | 279, 155, 72, 528, 276 |
| with | 5.8, 6.5, 12.3, 5.3 | 84, 116, 26, 102 | 480, 275, 27, 314 |

At a like speed of the disk the refusals came sooner, and no less was saved. So we kept the commits. They do add two rules to a writer that has many: what counts as an outage, and when a client is swamped.
