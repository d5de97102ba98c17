# Reads that waited for one partition held up middling reads of the others

**How it showed.** 800 reads of 10,000 ids waited at a gateway for a paused worker. A read of 2,000 ids that needed only the other worker got 503.

**Found by.** The author of [the bound on such reads](waiting_reads_fill_the_gateway.md), as its cost.

**Cause.** Reads that could not be answered kept all the room, whichever partitions they waited for.

**The first fix.** Once half the room is taken, a read first asks for at most 128 of its ids, which have every partition that it needs if there are up to 64 workers. It takes room only when their rows have come.
So it waits with only its ids. In the same case, reads of 2,000 and 10,000 ids were answered in 0.1 s, and the waiting ones took 238 MiB instead of 373.

It left three cases. Reads that were under way when a partition stopped kept their room. With over 64 workers, the sample could miss the one that lagged.
And reads of over 16,384 ids were not sampled, since 4,096 connections of them would take 3 GB in ids alone.

**The fix** goes by how long a read has taken, and so needs to know nothing of partitions. Reads that have taken over 0.5 s may keep only half of their room. One that does not fit in that half
drops its rows, and begins again after 0.5 s, then 1 s, and so on. One of over 16,384 ids gets 503 at once instead. The sampling is gone.

| also considered | why not |
|---|---|
| A room for each partition | A read holds all its rows while it waits for any. Charged by its ids in each partition, it fills the healthy ones' rooms too. Charged whole, an ordinary read of all partitions has only one room, 128 KiB with 256 workers. And a read may wait for a position, in no partition. |
| Evict the oldest read when another needs room | Under plain overload that drops the reads that are nearly done, and none might finish. |
| A second room, for reads that wait | Built. With rooms for four reads, 40 that waited took 17.7 MB, where the test allows 12.8. |

Two workers of one core and the gateway shared four cores with the callers. We paused one worker, sent Arrow reads of both partitions, and after 3 s timed five reads of the other partition alone. The fix ran twice, and `7adf3aaf` once.

| | `7adf3aaf` | with the fix |
|---|---|---|
| 800 reads of 10,000 ids wait: the five | 0.01 s each | 0.45 and 0.36 s for the first, and at most 0.05 for the rest |
| the gateway then, after the bursts of the last row | 612 MiB | 871 and 867 MiB |
| of the 800, answered once the worker went on | 261, and the rest got 503 | all |
| 400 reads of 20,000 ids wait: the five | our script ended, since the connection of one was reset | at most 0.02 s each |
| of the 400, answered | not reached | 104, and 296 had got 503 |
| no pause, 1,000 reads of 10,000 ids within about a second: answered | 516 | 854 and 856; the client refused the rest as overload |

**Test.** `test_reads_that_would_fill_the_room_as_they_wait_hold_up_no_other` in `tests/gateway/test_api.py`, and four in `tests/gateway/test_many_reads.py`.

**Cost.** While reads pile up, another may wait 0.5 s for each 2M ids ahead of it. A read that has stepped out may be answered up to twice as late as it could have been. Once 2M ids of large reads wait, further large reads
of the lagging partition get 503 after 0.5 s, and not at their timeout.
