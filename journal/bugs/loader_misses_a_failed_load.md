# A loader that missed the end of a failed load went on waiting

**How it showed.** One of two loaders found a bad row, and `up` failed at once. The other, which had been started at the same time, waited for 90 s
if it had joined, and for its whole `--timeout` if not.

**Found by.** The independent check.

**Cause.** The coordinator told loaders of a failure for only 0.15 s, and not at all if it gave up by itself, as for a loader that never came.

Such a loader cannot bring rows of one load into the next. One that has joined is bound to its cluster and its load. One that has not has read no file,
and a new `up` has a new token. After a new `init` it loads its part, and a second loader of that part fails. But that one said "Loaded." if
the load ended between its first two bulletins.

**Fix.** After any failure, the coordinator stays until it has told every loader, or for 5 s. A loader succeeds only if it has saved its own part.

**Test.** `test_a_loader_that_comes_late_hears_that_the_load_has_failed` and `test_a_loader_whose_part_another_has_loaded_does_not_succeed`, in `tests/cluster/loading/test_loading.py`.

**Cost.** If a loader is dead or missing, a load fails 5 s later. One that is away for all that time still waits, as `docs/snapshots.md` says: it cannot tell that from an `init` that is yet to come.
