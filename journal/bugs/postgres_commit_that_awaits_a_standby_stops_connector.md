# A commit that waited for a standby was taken for a difference

**How it showed.** While a synchronous standby was away, a comparison said that the rows were no longer those that were followed. It advised
accepting a difference that was not there.

**Found by.** A tester of the connectors and clients.

**Cause.** The slot sends a commit before queries can see it, so the bookmark's sum was ahead of the tables.

**Fix.** Such changes are counted if the slot still has them. The bookmark also names its last transaction, and while that has not ended, a
difference only leads to another comparison.

**Test.** `test_a_commit_that_waits_for_a_standby_is_no_difference` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** The tables may be read again and again until the standby is back.
