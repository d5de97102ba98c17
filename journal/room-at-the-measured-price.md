# Room for additions, at the price that they have had

## The problem

At 92% of its memory, a worker of width 16 saved 1 to 2% of its capacity. An addition that is acknowledged and not yet applied is priced at its worst: two new vertices, or the two longest lists made wide.
So the room was 2,500 to 10,000 additions, where a second of the stream has over 100,000. The marketplace's churn really takes next to nothing.

## The design

A whole copy can give up its readers' view, and then needs no old rows or lists. So it reports the larger of its old room and an *overdraft*, which is the least of:

| bound | what it ensures |
|---|---|
| what fits below 99% at the worst price, in the memory that is reserved for old values too | Whatever the additions are, they can be applied, and the worker can restart. |
| what fits below 95% at twice the highest price of the last twelve measurements | A stream that stays as it is stops at 95%, as before. |
| four times the additions of those measurements | Only a stream gets it. One large batch on a quiet worker is judged as before. |

Two things were counted twice, which had not shown while windows were tiny.

- **A running window's arrays,** which are resident and also in the reserve. Near the limit, a worker that takes under 25 ms to measure is now measured between two windows.
- **The blocks that a window's copies leave free.** The pool grew from 196 to 267 MiB while the blocks in use stayed at 195, and the reserve did not fall. Allocators now count their pages by class, and free blocks count against the reserve.

## What each gave

`16-writes-2x-full`, one run each, with unchecked answers. The first three have 4 shares and one core of a busy machine.

| | updates saved a second | fullness |
|---|---|---|
| the overdraft | 189,000, in waves | 92 to 98%, by the moment of measuring |
| and measuring between windows | 0 from the 13th second | 95.2%, for good |
| the same, from a start at 88% | 387,000 | 93 to 94%, with the caches nearly gone |
| before, with 8 shares on two quiet cores | 7,000 | 93% |
| all three, likewise | **334,000**, all reads fresh | 94% |

With ample memory, the same worker saved 293,000 and 351,000 in the other floods of that series.

## Options that were not built

| | why not |
|---|---|
| Measure more often | A loop of 50 ms would give seven times the rate, by arithmetic, and only in tiny windows. |
| Look up each fetched batch's ids at once | It finds the new vertices, but not the lists that will widen, which are the dearer part. |
| Trust the measured price alone | A stream that turns dear would leave acknowledged writes that no memory holds. |

## What it costs, and what is left

- A cheap stream that suddenly turns dear takes the worker past 95%: to 100% in the test, where its resident peak was 54%. Dear windows may then cost it its view until it gets more memory.
- The lists that removals of edges copy are checked against the budget only after the apply phase. If the dearest additions and the dearest removals meet in one window of an overdrawn worker, the kernel may kill it. It then restarts with no readers, and loses nothing. That is by reading, and was not tried.
- Workers with peers get no overdraft. The large rig, which reserves only 3% for old values, gains less, and was not run.
