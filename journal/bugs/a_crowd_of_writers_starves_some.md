# Among a thousand writers on a slow log, some are starved (open)

**How it showed.** A thousand clients offered 2.5M updates/s to a log whose machines were short of CPU. From 1% to half of their writes were refused, with a p99 of 5 to 12 s. Nothing was lost.

**Found by.** [The benchmarks of the log](../starved-writers.md#on-real-machines). They have not been repeated since.

**Cause.** Known only in part. In the model of a log that takes 3,300 records a second, the median write takes 0.8 s, and 8% wait for 5 s and are refused.
Larger records would carry all of that load. Each writer sets its own window and rests from its own latencies, and nothing gives the one that has waited longest the next turn.
[The earlier entry](../starved-writers.md) has the four causes that were fixed, and what to try next.

**Test.** `test_nor_in_one_that_takes_only_three_records_a_second_from_each` in `tests/log/test_crowds.py` is expected to fail.
