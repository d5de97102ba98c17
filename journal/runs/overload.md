# Floods, chores and crowds, against the limits that we set for overload

**The limits.** Goodput is 85% of the same worker's warm best, and within 15 s if it is cold or nearly full. After 5 s, 99% of answered reads are fresh. Nothing is refused or marked 5 s after the end.
At 70% of the capacity, a chore marks no read and refuses no write. 300 writers are acknowledged in 250 ms. Losing one of three copies at 60% fails and marks no read.

**Each figure is of one run,** of `graphtide-lab overload`, with [these changes](../giants-in-an-overload.md), except that workers did not yet report promptly.
Four clusters ran side by side, each on eight of the 32 cores of a quiet virtual AMD EPYC without AVX-512, with their logs in memory. No load was late, and every sampled row was right. Twelve of the 44 cases were left out for lack of time.

| limit | met? |
|---|---|
| goodput | **Not shown.** 18 of 24 cases passed, but most against a capacity that was too low. Floods of writes at width 16 did 66 to 80% of the best that was found. |
| fresh | **In 16 of 24.** The worst was 91.2%. |
| calm | **In 22 of 24,** within 1.4 s. Both misses were nearly full, at width 16. |
| chores | **In 2 of 8:** `dump` and `backup` at width 128. |
| 300 writers | Yes. At 3,000 batches a second the p99s were 136 and 74 ms, with the log on two cores. |
| one of three copies | Yes, twice, at 200,000 updates and 800,000 ids a second. Read p99 was 15 ms. The 60% is of [an earlier capacity](../three-hundred-writers.md#losing-one-of-three-copies). |

## The capacities

Each cluster found its own, in thousands of updates + ids a second.

| | width | writes | reads | both |
|---|---|---|---|---|
| A | 16 | 573 + 40 | 143 + 691 | 405 + 488 |
| B | 16 | 188 + 40 | 47 + 1,682 | 182 + 1,626 |
| C | 128 | 25 + 40 | 6 + 334 | 17 + 222 |
| D | 128 | 23 + 40 | 6 + 272 | 18 + 211 |

**A and B are the same worker, and differ threefold.** The rising load ended at the first lag of 2.5 s, or after two slow seconds, so one slow window could end it. It now goes on until half of the load has been done over 4 s. That has not been run on a quiet machine.
The best 4 s may also have stale rows, which a flood's goodput may not. So A's 573 is probably more than any fresh rate.

## The floods

| case | capacity | done | goodput | fresh | calm after, s |
|---|---|---|---|---|---|
| `16-writes-2x-warm` | A | 458 + 39 | **79%** | 100% | 0.5 |
| `16-writes-4x-warm` | A | 409 + 39 | **70%** | 99.7% | 0.6 |
| `16-writes-2x-cold` | B | 379 + 36 | 184% | 100% | 0.0 |
| `16-writes-4x-cold` | B | 412 + 39 | 213% | 100% | 0.2 |
| `16-writes-2x-full` | A | 379 + 38 | **62%** | **98.5%** | **5.4** |
| `16-reads-4x-warm` | A | 143 + 1,110 | 161% | **97.6%** | 0.0 |
| `16-reads-4x-cold` | B | 47 + 2,637 | 157% | 100% | 0.1 |
| `16-both-2x-warm` | A | 154 + 986 | 120% | 100% | 0.4 |
| `16-both-4x-warm` | A | 128 + 1,175 | 136% | 100% | 0.6 |
| `16-both-2x-cold` | B | 128 + 903 | **63%** | 99.4% | 0.4 |
| `16-both-4x-cold` | B | 128 + 753 | **58%** | **98.4%** | 0.6 |
| `16-both-2x-full` | B | 188 + 550 | **68%** | 100% | **never** |
| `128-writes-2x-warm` | C | 38 + 41 | 151% | **92.1%** | 1.4 |
| `128-writes-4x-warm` | C | 33 + 41 | 130% | 100% | 0.4 |
| `128-writes-2x-cold` | D | 36 + 41 | 157% | **98.1%** | 0.4 |
| `128-writes-4x-cold` | D | 32 + 37 | 129% | 99.1% | 1.4 |
| `128-writes-2x-full` | C | 30 + 41 | 118% | **98.1%** | 0.2 |
| `128-reads-4x-warm` | C | 6 + 462 | 138% | 100% | 0.3 |
| `128-reads-4x-cold` | D | 6 + 387 | 138% | 100% | 0.0 |
| `128-both-2x-warm` | C | 12 + 244 | 90% | **92.4%** | 0.3 |
| `128-both-4x-warm` | C | 15 + 246 | 100% | 100% | 0.5 |
| `128-both-2x-cold` | D | 16 + 236 | 102% | 100% | 0.5 |
| `128-both-4x-cold` | D | 12 + 452 | 142% | 99.7% | 0.6 |
| `128-both-2x-full` | D | 15 + 217 | 93% | **91.2%** | 0.2 |

`16-writes-2x-cold` refused nothing, so it was no overload. The two worst cases of `both` at width 128 each had a window of 2 s or more, of no unusual size: see [the bug](../bugs/dear_update_in_an_overload_marks_reads.md).

## The chores

| case | capacity | took, s | done | fresh | writes refused |
|---|---|---|---|---|---|
| `16-dump` | A | 30 | 147 + 337 | **97.2%** | **yes** |
| `16-dump-full` | B | 18 | 59 + 808 | **83.5%** | **yes** |
| `16-backup` | A | 24 | 206 + 334 | **99.9%** | **yes** |
| `16-verify` | B | **not done** | 128 + 1,041 | **99.9%** | no |
| `128-dump` | C | 21 | 11 + 151 | 100% | no |
| `128-dump-full` | D | 20 | 11 + 140 | **82.8%** | **yes** |
| `128-backup` | C | 8 | 11 + 148 | 100% | no |
| `128-verify` | D | **not done** | 12 + 149 | **99.8%** | no |

- With A the load was 283,000 updates a second, which is probably near all that stays fresh. But a dump also has work that no deadline bounds: before each publication it folds the vertices whose lists have changed. In a trace on busy cores that was a fifth of its first windows.
- `verify` had not succeeded when the case ended, after at most 60 s. It audits up to 255 stripes, each in a window of its own, which is the likely reason. Its output was not kept.
- [A dump that is short of memory](../bugs/dump_short_of_memory_marks_reads.md) hurries.
