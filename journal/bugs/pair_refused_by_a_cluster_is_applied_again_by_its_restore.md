# A pair that a cluster refused was applied again by its restore

**How it showed.** A cluster was loaded from a backup's graph without its writers, and refused an automatic pair whose write was in that graph. A cluster restored from it doubled the edge. No release did this.

**Found by.** The tester of the fixes to the log.

**Cause.** The fix for [sessions from after a backup](restored_cluster_refuses_sessions_begun_after_its_backup.md) took every backup to lack the writes of sessions beyond its clock.

**Fix.** That fix was undone.

**Test.** `test_a_backup_does_not_vouch_for_a_session_that_its_own_cluster_could_not_tell` in `tests/log/sequencer/test_restored_writers.py`.

**Cost.** The needless refusal is back.
