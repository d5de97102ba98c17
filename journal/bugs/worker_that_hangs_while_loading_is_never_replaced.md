# A worker that hung before it had loaded was never replaced

**How it showed.** All of a spare's threads but its event loop were stopped, as on a disk that hangs. It took a dead worker's place and
kept it. Half a minute later the partition was still unavailable, `status` did not name it, and a sound spare stood idle.

**Found by.** A tester of the fixes for stragglers, from a lead of their author.

**Cause.** [A hang](hung_disk_stalls_a_worker_that_is_never_replaced.md) was told by the dataflow's rounds, and there are none before the
partition is loaded.

**Fix.** Once a second, a loading worker gives its dataflow's thread an empty task. If for 5 s the thread neither does it nor wants any CPU,
the worker is `hung`. Compiling and building want CPU, and during a download the thread is free, so neither counts however long it takes.
Nor does a wait for another thread that is at work, since only one can compile at a time.

**Test.** `test_a_worker_whose_thread_hangs_before_it_has_loaded_asks_to_be_replaced` in `tests/node/worker/stragglers/test_watch.py`, and
`test_a_thread_that_is_idle_compiles_or_waits_to_does_not_stand_still` in `test_usage.py` beside it.

**Cost.** A few system calls a second while a worker loads.
