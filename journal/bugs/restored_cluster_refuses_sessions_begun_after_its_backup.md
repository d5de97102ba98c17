# A restored cluster at first refuses an automatic pair from after its backup (open)

**How it shows.** An automatic writer begins its session after a backup, and a write raises `OutcomeUnknown`. Repeating that pair on the restored cluster raises `InvalidInput`: "too old to tell whether it was applied before; it has not been applied now".
The same pair is accepted once the restored cluster has run for as long as passed between the backup and the session's start. The refusal was shown on the sequencer's logic alone.

Nothing is applied twice, since the backup has no write of such a session. Named writers are not affected.

**Found by.** Reading the code.

**Cause.** A session's name holds the log's clock at its start, and a restored log goes on from the backup's clock. `has_forgotten` refuses a name from the future, because such a session could not be expired.

**Test.** `test_a_session_that_began_after_the_backup_is_new` in `tests/log/sequencer/test_restored_writers.py` is expected to fail.

**A fix that was undone.** `2a92f1ce` took up to 50,000 such sessions after a restore. Its tester then doubled an edge: B was loaded from A's graph without its writers, C was restored from B, and C applied a pair of A's again.
A backup cannot say that its graph has no writes from beyond its clock, since its cluster may have begun with any graph. A refusal is the lesser harm.
B itself accepts that pair once its clock has passed the session's start, as any other cluster would: a pair is only for its own cluster and those restored from it with their writers.

**Options.**

- Moving the restored clock on by the backup's age would expire the sessions that the backup holds, and would rest on two machines' clocks.
