# After a local commit, one that waits for a standby is taken for a difference

**How it showed.** A synchronous standby was away, and a commit waited for it. With `synchronous_commit = local`, a mapped table was then changed, and
a migration was run. The connector stopped: the rows were "no longer those that were followed".

**Found by.** A tester of [the fix for a waiting commit](postgres_commit_that_awaits_a_standby_stops_connector.md).

**Cause.** The bookmark named only its last transaction. That one had ended, so the earlier one, which queries could not see yet, was overlooked.

**Fix.** The bookmark names the last transaction that was followed and that a query cannot see yet. A standby lets commits end in order, so that one stands
for all that wait.

**Test.** `test_a_waiting_commit_is_no_difference_after_a_local_one` in `tests/connectors/postgres/test_migrations.py`, also with a restart in between.

**Cost.** One more small query for each batch that has changes.
