# While a copy was lost, the log kept batches for twice the promised time

**How it showed.** With one of two whole copies away, batches stayed for two waits of 20 intervals after a snapshot had covered them.

**Found by.** The tester of the log.

**Cause.** The sequencer read the safe position, waited, trimmed to it, and began again. A snapshot that came just after that read sat out the rest of one wait, and all of the next.

**Fix.** It reads the safe position in every interval, and each has a wait of its own (`GracePeriod`).

**Test.** `test_an_absent_worker_keeps_each_batch_for_one_grace_period` in `tests/log/sequencer/test_trimming.py`.

**Cost.** While a worker is away, the log is trimmed as often as at other times.
