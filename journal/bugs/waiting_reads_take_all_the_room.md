# Reads that waited for one partition held up middling reads of the others (partly open)

**How it showed.** 800 reads of 10,000 ids waited at a gateway for a paused worker. A read of 2,000 ids that needed only the other worker got 503.

**Found by.** The author of [the bound on such reads](waiting_reads_fill_the_gateway.md), as its cost.

**Cause.** Reads that could not be answered kept all the room, whichever partitions they waited for.

**Fix.** Once half the room is taken, a read first asks for at most 128 of its ids, which have every partition that it needs if there are up to 64 workers. It takes room only when their rows have come.
So it waits with only its ids. In the same case, reads of 2,000 and 10,000 ids were answered in 0.1 s, and the waiting ones took 238 MiB instead of 373.

**Still open.** Three limits stay, since a gateway's memory is finite, and each breaks promise P28. Reads that were already under way when a partition stopped keep their room, which matters only if 4M ids were. With over 64 workers, the sample can miss the one that lags.
And reads of over 16,384 ids, which only Arrow can ask for, share their own room as before: 4,096 connections of them would take 3 GB in ids alone.

**Test.** `test_reads_that_would_fill_the_room_as_they_wait_hold_up_no_other` in `tests/gateway/test_api.py`, and two in `tests/gateway/test_many_reads.py`.
There, `test_the_largest_reads_hold_up_no_other_as_they_wait` is expected to fail.

**Cost.** One more round trip for such a read, only while 2M ids are being read.
