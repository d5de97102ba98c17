# Writers ran ahead of workers that had just joined

**How it showed.** Two writers flooded a slow worker just after `up`. Writes were acknowledged at a lag of 4.8 s, where they should be held back at 2.5 s.
Begun 9 s later, the same flood was held at 2.5 s. Rows were marked, and nothing was lost.

**Found by.** Measuring [a flood of writes](many_writes_in_flight_slow_the_log.md), and then a tester.

**Cause.** For 8 s after joining an epoch, a stale worker reports no progress, so that a recovery costs writers nothing. It did that even after it had caught up.

**Fix.** That silence ends once the worker has published in the new epoch, and been fresh. The same flood was then held at 2.3 s.

**Test.** `tests/node/worker/test_epochs.py`.

**Cost.** A burst in the first seconds after a recovery is held back like any other. During the recovery itself writes go on, as before.
