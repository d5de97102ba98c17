# MySQL's row had one key in a snapshot and another in the binlog

**Found by.** The tester of the connectors.

**How it showed.** With a `TIMESTAMP(3)` in the key, one row in ten was doubled by an update, and survived its delete.

**Cause.** A snapshot writes `.12Z` and the binlog `.120Z`. The state used the key's text.

**Fix.** A record from MySQL or MariaDB replaces what the state has under any padding of its times. With several partitions the spellings part ways. There a change stops as an unknown key, and an incremental snapshot with a fractional time stops too.

**Test.** `test_both_of_mysqls_spellings_of_a_time_are_one_key` and the next in `tests/connectors/test_debezium_keys.py`.

**Cost.** Up to six more lookups for each such time in a key. Compaction also takes the spellings for two keys, so a first read of a topic whose tombstone has expired still finds the snapshot's row. No reader can see that.

**Options.** One canonical spelling would change the sum of every stored state, and would merge PostgreSQL's text keys that only look like times.
