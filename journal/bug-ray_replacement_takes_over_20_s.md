# On Ray, a lost worker was waited for twice

**How it showed.** In four losses of a machine, on four full cores, the new worker held its assignment after 23 to 42 s. The promise is 10 to 20 s.

**Found by.** The independent check.

**Cause.** The placer gives up after five heartbeats of 2 s, but between them it asked Ray for its machines and knocked at each. That takes 2 s more
if one is dead and sends no refusal. Then the new worker, like any spare, called the dead one eight times more.

**Fix.** The placer asks Ray during a heartbeat. If Ray takes much longer, it repeats the heartbeat, so that nobody is judged by old answers.
It tells each new worker whom it has lost. Their assignments are taken after two missed calls, unless they answer one. The new worker still tests
itself, and the registry's compare-and-set still decides.

On four full cores it now takes [18 to 23 s](../checks/PROMISES.md#the-missed-times-measured-again), of which 5 to 8 s go to starting the processes. So 20 s can still be missed there.

**Test.** The last two in `tests/cluster/ray/test_placer.py`, and `test_a_lost_holder_is_not_waited_for_again_unless_it_answers`.
`test_a_lost_worker_is_replaced_within_20_s` is expected to fail on busy cores.

**Cost.** A worker's configuration has a new field. While a machine is dead, a silent worker has 10 s and a starting one 80 s, as at other times, and no longer up to twice that.
A placer that has been restarted knows of no earlier loss, so that successor waits as before.
