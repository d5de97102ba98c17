# Among a thousand writers on a slow log, some are starved

**How it showed.** A thousand clients offered 2.5M updates/s to a log whose machines were short of CPU. From 1% to half of their writes were refused, with a p99 of 5 to 12 s. Nothing was lost.

**Found by.** [The benchmarks of the log](../starved-writers.md#on-real-machines). They have not been repeated since.

**Cause.** In the model of a log that takes 3,300 records a second, 8% of the writes waited for 5 s and were refused.
Writers that had never had to rest sent a small record as soon as the last was answered, and those used up the log's time. A writer that had rested had full records, which cost it a longer rest, of up to 3 s.
Its window also shrank for the sequencer's latency, which holds the servers' queue twice: a commit waits out the cut that is on its way, and then its own.

**Fix.** In a large crowd, every stream fills its records for 0.5 s while the sequencer takes over 0.125 s to answer. And the last append's latency is taken out of the sequencer's.

| in the model | refused, over 2 to 5 seeds | p99 of a cut's wait in a log that is short of bandwidth, s |
|---|---|---|
| before | 8 to 9% | 0.38 |
| the queue counts once | 7% | 0.43 |
| the longer hold | 0.2 to 1.4% | 0.36 |
| **both** | none, and the slowest write took 2.8 to 4.4 s | 0.445 |
| not kept: records that grow with the rest | under 0.1% | 5.3 |
| not kept: windows that grow with the rest | none | 0.58 |
| not kept: the longer hold, and more queueing for small windows | up to 0.6% | 0.43, and `test_congestion.py` failed |

**Test.** `test_nor_in_one_that_takes_only_three_records_a_second_from_each` in `tests/log/test_crowds.py`. The fix has been measured only in that model, and not on real machines.

**Cost.** Among over 220 busy writers, one slow answer makes a stream's next writes wait 0.5 s. An overloaded log keeps a longer queue, as in the table.
