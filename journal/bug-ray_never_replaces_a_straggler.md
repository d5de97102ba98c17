# On Ray, a straggler is named and never replaced

**Open.**

**How it shows.** A worker that is slow, lossy, hung or cut off from its peers asks to be replaced, and `status` names it. Rows stay stale,
though Ray has free CPUs. Stop Ray on the straggler's machine, and the placer starts another worker elsewhere.

**Found by.** A review of the limits that the journal admits.

**Cause.** Only a running spare hears such a request, and on Ray there is none. The placer starts a worker only for one that is silent.

**What is left to try.** Nothing was tried. The placer already gets every worker's status. While one has a fault that another machine would
mend, it could start one more worker elsewhere, which tests itself and takes over as any spare does. Then it would dismiss whichever is left
without an assignment. Stopping the straggler instead would skip the spare's test, and the probation that keeps a replica from flapping.

**Test.** `test_a_worker_is_started_on_a_free_machine_when_another_straggles` in `tests/cluster/ray/test_placer.py` is expected to fail.
