# `up` could not withdraw new workers that did not fit

**How it showed.** A resize to four workers, on a machine with memory for two more, was given up with `down`. Every later `up` failed with `worker-1-3 keeps failing`,
and stopped everything. `resize` found no log. No command led back to the old size.

**Found by.** A tester of the operator's tools.

**Cause.** `up` withdrew the new replicas only after all nodes, theirs included, were healthy.

**Fix.** After `down`, `up` starts the log, withdraws joining replicas, and only then starts the workers. Nodes with a store, as in a replica of over 16 workers, start
earlier, since snapshots may have to be moved off them. The withdrawal does not wait for their workers. An `up` that fails and stops the whole cluster now leaves the mark that `down` leaves,
so after a reboot the second `up` withdraws.

**Test.** `test_up_withdraws_new_workers_that_cannot_run` in `tests/cluster/test_replacing.py`.

**Cost.** After `down` during a resize, the workers start once the log answers, and not at the same time.
