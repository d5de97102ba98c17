# Earlier releases refused every backup

**How it showed.** 0.3.0 and 0.2.0 said that `writers.msgpack` had format 10. A backup is the only way back from an upgrade.

**Found by.** The tester of the operator's tools.

**Cause.** The file bore the log's current format, though what it holds has not changed since format 8.

**Fix.** It bears `WRITERS_FORMAT`, which is 8. A file under a new name would have been ignored by earlier releases, which would then apply repeats again.

**Test.** `tests/cluster/test_going_back.py`. Its second test fails when the writers' encoding changes.

**Cost.** None.
