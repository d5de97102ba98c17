# A slow recovery never ended while anyone wrote

**How it showed.** One worker of two replicas was killed, and its download was slow. It started over three times in a row, each time because
the log had been trimmed, though that held 1 MiB.

**Found by.** The review of `4293658`.

**Cause.** Trimming waited 20 intervals for a replica, whether it was dead or getting on.

**Fix.** Before each trim, the sequencer asks who is reading (`snapshots/holds.py`). A replica keeps the log from its lowest position while
all its workers answer, and one is loading or replaying, or they move. So does a backup. If the log fills meanwhile, writes are refused. A
hold lapses 30 s after its reader falls silent or comes to a halt, and a crash loop holds nothing once the log is full.

**Test.** `tests/e2e/test_trimming.py` keeps a download open for twice the old patience, and neither worker of that replica may restart.
`tests/snapshots/test_holds.py` has the rules, and `tests/cluster/test_backup.py` the backup's hold.

**Cost.** A replica that is alive and slower than the writers now slows them, once the log is full. Every worker answers two small questions
in each trim interval.
