# An upgrade sent a whole plain topic to the dead letters

**Found by.** The tester of the connectors' fixes. No release had it.

**How it showed.** A topic without `time`, whose records had a `sent_at`, was followed with `--dead-letter`. After the upgrade, 50 of 50 records were passed over, and the connector printed nothing.

**Cause.** [An unused time](kafka_plain_edges_drop_their_time.md) counted as a fault of the record, though it is one of the mapping.

**Fix.** It stops the connector before that record, so `ignore` goes on with nothing lost. A record without both ends is judged as before.

**Test.** The last in `tests/connectors/test_time_limits.py`.

**Cost.** One date in a column of free text stops the connector, until that column is ignored.
