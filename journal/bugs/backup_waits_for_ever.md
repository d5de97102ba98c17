# `backup` waited for ever for a log that died after the snapshots were copied

**How it showed.** In a test only. On a running cluster, three tries killed the log at other moments, and `backup` gave up in time.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** Every step had a timeout but one: reading the log up to the position that the snapshots need.

**Fix.** It gives up when that has not advanced for `--timeout`.

**Test.** `test_a_backup_gives_up_on_a_log_that_dies_after_the_snapshots_are_copied` in `tests/cluster/test_backup.py`.

**Cost.** None.
