# A worker with 1% of a CPU was not named

**How it showed.** On Ray, a worker ran for 4 ms in every 400. It answered now and then, and went unnamed for 40 s, twice. A lone one was not replaced in 45 s.

**Found by.** A tester of the fixes for stragglers.

**Cause.** One turn of its event loop took a second or more. A look at itself waits for probes, witnesses and a test of the CPU, so looks were 9 to 16 s apart, and a fault takes two.
Its meter counted a pause only on waking from it, so some looks found none. A lone worker blamed the log for its own late read indexes.
After a resize it also kept the retired workers as its only witnesses, and without an answer from one it never blamed itself, however little it was starved.
And Ray started a spare only for a worker whose status named it within 2 s, while each answer began the count of missed heartbeats again.

**Fix.** A worker that measures that it hardly runs waits for nothing. It asks its witnesses in one look, and judges in the next, by the same rules. With no witness, it no longer blames the log.
Retired workers are no witnesses. The pause under way counts. The placer also starts a spare for a holder that asks to be replaced, or that answers with stale rows after two missed heartbeats, unless most do. That spare takes over only as any other would.

On Ray, in four runs with one or two workers, rows were fresh again after 17 to 29 s. Such a worker is often too slow to answer `status`, which then waits for "an answer from" it.

**Test.** Those with `hardly_run` in their names, `test_a_lone_worker_does_not_wait_for_witnesses_from_a_replica_that_has_retired` and `test_a_pause_counts_before_the_meter_itself_has_woken_from_it`, in `tests/node/worker/stragglers`, and three in `tests/cluster/ray/test_spares.py`.

**Cost.** One more number in a worker's measurements, which changes the log's format. On Ray, a worker that was paused for over 4 s gets a spare for 20 s, which it may not need.
A lone worker that hardly runs can be replaced while the sequencer is stalled too.
