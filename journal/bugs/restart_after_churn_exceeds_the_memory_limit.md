# After churn, a small worker could not restart within its limit

**How it showed.** Edges between new ids came and went, 5,000 at a time. The worker peaked at 322 of its 1,024 MiB. After one kill, every restart passed the limit.

**Found by.** A review of the workers, with a script that enforced the limit.

**Cause.** Only publishing gave back the numbers of vertices that had gone, and a replay publishes only at its end. So every id since the snapshot got
a row in every layer. Even one window of a replay could hold far more vertices than admission had ever let be under way.

**Fix.** A replay sweeps after each window: in a restart, in a resize, and in a survivor, which keeps what its readers can still see.
And a worker's intake also limits a window's additions, to what its measured room allows, or to 2% of its limit if it has none.

**Test.** `tests/dataflow/test_sweeping.py`: `test_a_restart_needs_no_more_numbers_than_the_worker_had`, and the two after it.

**Cost.** A worker with little room replays in smaller windows.
