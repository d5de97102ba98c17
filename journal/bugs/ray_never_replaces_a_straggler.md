# On Ray, a straggler was named and never replaced

**How it showed.** A worker that is slow, lossy, hung or cut off from its peers asks to be replaced, and `status` names it. Rows stayed stale,
though Ray had free CPUs.

**Found by.** A review of the limits that the journal admits.

**Cause.** Only a running spare hears such a request, and on Ray there was none. The placer started a worker only for one that was silent.

**Fix.** While a stale worker has a fault that another machine would mend, the placer starts one more elsewhere, which tests itself and takes
over as any spare does. It may decline, so another machine is tried every 30 s, up to three. A straggler is dismissed once others hold every
partition, and its machine is shunned. Idle spares go 20 s after the fault, or as soon as a replica lacks room. Stopping the straggler at once
would skip the spare's test, and the probation that keeps a replica from flapping.

**Test.** `test_a_worker_is_started_on_a_free_machine_when_another_straggles` in `tests/cluster/ray/test_placer.py`, and `test_spares.py`
beside it.

**Cost.** Up to three workers' CPUs for each straggler, while it lasts.
