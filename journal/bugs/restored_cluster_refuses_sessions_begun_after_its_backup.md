# A restored cluster at first refused an automatic pair from after its backup

**Found by.** Reading the code.

**How it showed.** An automatic writer begins its session after a backup, and a write raises `OutcomeUnknown`. Repeating that pair on the restored cluster raised `InvalidInput`: "too old to tell whether it was applied before; it has not been applied now".
The same pair was accepted once the restored cluster had run for as long as passed between the backup and the session's start. Named writers were not affected.

**Cause.** A session's name holds the log's clock at its start, and a restored log goes on from the backup's clock. `has_forgotten` refused a name from the future, because such a session cannot be expired.

**Fix.** A cluster that has inherited a backup's writers takes up to 50,000 such sessions, which is half of its limit on sessions. Early expiry passes over them.

Nothing is applied twice. A session that began after the backup's clock has no write in the backup. And a session is dropped only once the clock has passed its start, when its name alone shows that it may have been.
A cluster that was loaded without a backup's writers still refuses these names, since their writes may be in its graph.

**Test.** The last three of `tests/log/sequencer/test_inheritance.py`.

**Cost.** One number in the sequencer's checkpoint, in log format 14. A cluster that 0.8.0 or earlier restored may go on refusing.

**Options.** Moving the restored clock on by the backup's age would expire the sessions that the backup holds, and would rest on two machines' clocks.
