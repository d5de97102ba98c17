# With 1,200 writes in flight, less was saved, and refusals came late

**How it showed.** Forty clients in one process kept 30 writes of 20,000 rows each in flight, on full cores. In three runs, 58, 38 and 111% as much was
saved as with 16 in flight, and a refusal took up to 9 s. At `4293658` it was 62%. Nothing was lost or doubled.

**Found by.** The check of the promises (P38 and P39).

**Cause.** A client went on storing its queue after the sequencer had said to wait, and then refused those writes: 36 to 44% of all that it stored.
Its waits added up, 2 s for the workers and 5 s for each time in the queue. And workers that are behind take writes in bursts, up to 7 s apart,
so what a short run counts depends on where it ends.

**Fix.** A queued write that is being held back returns to the gate, unstored. One allowance of 5 s covers both waits.
On the same two cores, 14 to 17% was then stored in vain, and over 36 s the flood saved 95% as much.

**Test.** The last three of `tests/log/test_congestion.py`, and `tests/e2e/test_many_writes.py`.

**Cost.** A write that has waited for the workers has that much less time in the queue.
