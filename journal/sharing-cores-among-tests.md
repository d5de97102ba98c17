# Sharing the cores among tests

**The problem.** `.ci/run` took 36 minutes on 32 cores, against our aim of 30.

| stage | seconds |
|---|---|
| installing, compiling, lint | 189 |
| `make test` | 191 |
| all tests but those marked `alone`, in 16 processes | 1,411 |
| those marked `alone`, in 4 lanes of 8 cores | 373 |

The log had no times for files. We estimated them from the order of its lines, with the 126 cases of `test_migrations.py` as a clock, so they are rough.
That file took about two thirds of the main stage, and was the last to end. About a fifth of all the time was in tests that keep one core busy, yet each had two.

## What changed

[`tests/scheduling.py`](../tests/scheduling.py) has the mechanism. The gains are **projected** from those estimates, but for the first and the last. No test, limit or seed changed.

| change | gain in seconds |
|---|---|
| CI does not run `make test`, whose tests are all in `make test-all`. **Taken back.** | 191 |
| PostgreSQL 15 and 18 run apart, and long files begin first | 100 to 200 |
| A process for each core. A file takes one core if it only computes, and otherwise two, by locks | 130 to 160 |
| The run `alone` imports only files with that mark: 2 s to collect, against 24 | 22 |

Fourteen of the 27 tests marked `alone` took 674 s in one lane of 4 cores, and their longest file 231 s. We guess 1,300 s for all, so four lanes cannot be much quicker than they were.

No more clusters run at once than before. We took the first change back, since CI must run the command that newcomers run, and would not have noticed a test that hangs only under `--quick`.

| option | why not |
|---|---|
| more than 16 files of clusters at once, or lanes of fewer cores | It changes the conditions of the fault tests. |
| two runs, of clusters and then of the rest | Each has a tail in which cores idle, and collects everything again. |
| leave the tests that `make test` has passed out of `make test-all` | The quick run keeps half of the cores idle, and later tests of a class count on earlier ones. |
| divide `test_migrations.py` into files | Thirty entries of this journal name it, and its versions already have fixtures of their own. |

## A join that the test's broker loses

`test_a_named_member_that_died_in_an_outage_has_its_partitions_back_at_once` stuck in about 1 of 60 starts, before any fault.
noida-db 0.2.3 completes a group's first round 300 ms after the first join, and answers up to 20 ms later. A join in between begins a new round, and clears the list of those who have joined.
The first member is still waiting for its answer, so it does not join again. Both wait for the rebalance's timeout, which is 600 s in that test and 6 s in the others.

Two bare consumers, with none of our code, showed it:

| the second joins after | stuck, of 10 |
|---|---|
| 100, 280 or 350 ms | 0 each |
| 310 or 315 ms | 7 each, with the group in `PreparingRebalance` |
| the first has its partitions | 0 |

The test now starts them in that last way. Before, chance chose which of them led the group. So it now has a case for each, and all from the fault on is unchanged.
