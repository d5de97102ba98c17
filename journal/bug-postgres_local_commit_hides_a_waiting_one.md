# After a local commit, one that waits for a standby is taken for a difference (open)

**How it showed.** A synchronous standby was away, and a commit waited for it. With `synchronous_commit = local`, a mapped table was then changed, and
a migration was run. The connector stopped: the rows were "no longer those that were followed".

**Found by.** A tester of [the fix for a waiting commit](bug-postgres_commit_that_awaits_a_standby_stops_connector.md).

**Cause.** The bookmark names only its last transaction. That one has ended, so the earlier one, which queries cannot see yet, is overlooked.

**Fix.** None yet, and none was tried in code. The bookmark has no room for more transactions, and a plain role cannot see which sessions wait for a
standby. Waiting for every open transaction would put off a true stop for as long as the longest. Do not accept this difference: start the connector
again once the standby is back.

**Test.** `test_a_waiting_commit_is_no_difference_after_a_local_one` in `tests/connectors/postgres/test_migrations.py`, which is expected to fail.

**Cost.** A needless stop. It is never silent.
