# A machine that was frozen along with its clocks left old rows unmarked (partly open)

**How it showed.** The documents admitted it. Some hypervisors stop a guest's clocks while it is paused. Its worker then took a read index
from before the pause for a recent one, for up to 2 s.

**Found by.** The review of `4293658`.

**Cause.** Freshness was judged on the worker's clock alone.

**Fix.** Every answer already carries that clock. A client or relay now compares it with its own, from one answer to the next and across
connections. If it has provably lost time, the worker's rows are marked until its clock has gone 2 s further.
The worker also compares its clock with the log's in each read index, and gives up its earlier ones if it has lost time.

**Test.** `tests/client/test_lost_time.py`, `test_every_worker_whose_clock_has_stood_still_gives_up_its_read_indexes`, and
`test_expired_read_indexes_make_no_row_fresh_even_if_they_are_reached_later`.

**Cost.** A client that first hears of such a pause long afterwards marks fresh rows for 2 s, and so may one whose worker's machine has rebooted.
Read indexes between workers have one more number.

**Still open.** A client has nothing to compare if it has only just connected, or was frozen too. After a long silence it allows 2% of that
time for drift. Such a client can get old rows unmarked until the worker next hears from the log. It asks every 0.3 s at the least, but with no answer
this lasts up to 2 s, as it may if the pause was no longer than a failover that it caused. The first case is an expected failure.

**Why it stays.** To a frozen machine, a read just after the pause is exactly like one just before. So a read can be safe only by waiting for the log,
or by being marked. We tried that for new connections alone: the commit "Try holding a new reader's greeting..." is followed by its removal.
On an idle cluster, with links made on first use as they are beyond 32 workers:

| | without | with |
|---|---|---|
| a first read, median and slowest of 30 | 3 and 6 ms | 79 and 200 ms |
| a first read with a timeout of 1 s, just after the log was paused | answered, 3 of 3 | `Unavailable`, 3 of 3 |

That broke two promises in everyday use: reads within 100 ms, and reads that go on without the log. Marking instead of waiting would mark a healthy
cluster's rows. And for a client that was frozen too, every read would have to wait.
