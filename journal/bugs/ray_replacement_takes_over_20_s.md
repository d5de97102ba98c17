# On Ray, a lost worker was waited for twice

**How it showed.** In four losses of a machine, on four full cores, the new worker held its assignment after 23 to 42 s. The promise is 10 to 20 s.

**Found by.** The independent check.

**Cause.** The placer gives up after five heartbeats of 2 s, but between them it asked Ray for its machines and knocked at each. That takes 2 s more
if one is dead and sends no refusal. Then the new worker, like any spare, called the dead one eight times more.

**Fix.** The placer asks Ray during a heartbeat. If Ray takes much longer, it repeats the heartbeat, so that nobody is judged by old answers.
It tells each new worker whom it has lost. Their assignments are taken after two missed calls, unless they answer one. The new worker still tests
itself, and the registry's compare-and-set still decides.

On four full cores it now takes [18 to 23 s](../runs/promise-checks.md#the-missed-times-measured-again), of which 5 to 8 s go to starting the processes. So 20 s can still be missed there.

**What was left** was the 10 s of silence, the two last calls, and work for the cores. We timed each step, with no cached bytecode:

| seconds | three cores, no load (3 losses) | the same under the check's load (2 losses) |
|---|---|---|
| until the placer gives up | 10.0 to 11.0 | not timed |
| until it asks Ray for a new worker | 0.1 at most | 0.1 and 0.2 |
| until that worker stands by | 1.7 to 2.5 | 12.0 and 9.1 |
| until it holds the assignment | 1.0 to 1.6 | 1.7 and 2.9 |
| in all | 13.3 to 15.0 | over 20 |

Starting is Ray's actor, the supervisor, the store and the worker importing their modules, which takes about 3 s of CPU. We found no idle wait in it. The 10 s let a supervisor restart
its worker in place, and the last calls spare a worker that has come back, so we kept both. Only a worker that is started ahead of need would help, and it would hold CPUs and memory.

**Second fix.** The placer starts a spare after two silent heartbeats, and dismisses it if the worker returns first. That takes 6 s off the wait. On five shared cores, one replacement took 9.5 s. The check's load on full cores has not been run again.

**Test.** The last two in `tests/cluster/ray/test_placer.py`, `test_a_lost_holder_is_not_waited_for_again_unless_it_answers`, and `test_the_spare_for_a_silent_worker_is_dismissed_once_that_has_restarted`.
`test_a_lost_worker_is_replaced_within_20_s` runs on a real Ray. 0.6.0 had replaced it by a count of heartbeats, which a tester judged weaker. It is back with the same limit, and is no longer expected to fail.
It runs apart from other tests, with one busy process on each of its cores, since the bug needed full cores. On eight cores, two runs took 11.9 and 12.7 s.

**Cost.** A worker's configuration has a new field. While a machine is dead, a silent worker has 10 s and a starting one 80 s, as at other times, and no longer up to twice that.
A placer that has been restarted knows of no earlier loss, so that successor waits as before.
A worker that needs over about 7 s to restart in place now loses its assignment to the spare, as it does on other clusters.
