# A quick test run

**The problem.** `make test` ran everything: about two hours on four cores. `make quick` named some folders, so it had no lint and no cluster, and its list broke when files moved.
We wanted lint, types, the pure tests, the simulator and one real cluster in ten minutes on four cores, with cold caches.

## The rule

`make test` runs `pytest --quick`, which is [one small plugin](../tests/selection.py). `make test-all` runs every test.

- A test is stopped as it tries to start a process, by Python's audit hook, and is counted as "left for test-all". So a new test of a cluster cannot join by mistake, and the run needs no root or other programs.
- A test that is marked `slow` is left too. That is for those whose cases together take more than about two seconds, and for most files of the exporter's tests.
- `tests/e2e/test_healthy.py` is marked `quick_cluster`, and may start its cluster.
- Some slow tests stay because they cover the most: the simulator on every family of model and on 1 to 16 workers, its planted bugs, and each aggregator against a scan.

| option | why not |
|---|---|
| a list of folders | Most folders mix pure tests with clusters, and a list does not follow a moved file. |
| a mark on each test that starts a process | Over a thousand cases start one, and a forgotten mark must still be caught by the same hook. |
| every test that starts no process | They took over 1,500 s of CPU before half had run. The exporter and the simulator's seeds are most of it. |
| a recorded list of slow tests | It goes stale with each rename. A mark moves with its test. |

## The times

Each is one run on 4 cores of a 32-core machine whose other cores were busy, with no compiled kernels, no cache of mypy's and no bytecode of ours. Installing is not counted.

| what was marked `slow` | tests that ran | time |
|---|---|---|
| functions that take over 3 to 5 s | 3,987 | 11 minutes, until only one test was left, which hung for another reason |
| functions over 2 s, and most of the exporter's files | 3,756 | 8.5 minutes, until the same test |
| also the last long file of the exporter, and the first 50 of the simulator's 200 random trials | 3,610 of 6,691 | **6 minutes 9 s** |

Of the last, 115 s compile the kernels, beside 57 s of lint and types. Collecting the tests takes 31 s, and running them 222 s.

## What went wrong

- We estimated 8 minutes from each test's CPU time, and the first real run took 11. The exporter's tests were furthest over the estimate.
- Stopping only the test that starts a process failed 30 others, which use the cluster that an earlier test of their class starts. The rest of such a class is now left with it.
- In CI a skip is a failure, so Feast's tests failed the quick run, which does not install Feast. That rule now holds only for the full run.
- The hook stops only the thread that starts the process. A test that starts one on another thread can wait for it until its own timeout. `make test` prints its five slowest tests, and such a one needs the mark.
