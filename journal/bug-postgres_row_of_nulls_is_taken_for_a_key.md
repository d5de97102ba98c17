# A row of nulls is taken for another partition's key (open)

**How it showed.** A new partition got rows before it got `REPLICA IDENTITY FULL`. Then, in another partition, a row was updated whose columns were
all null but for its key. The connector stopped: "it lacks the old row". With `--dead-letter` the change would be set aside.

**Found by.** A tester of the connectors and clients.

**Cause.** A change does not say which partition it is from. One that lacks the setting sends its key, with nulls for the rest, which looks the same.
The server tells of the new setting only with that partition's next change.

**Fix.** None yet, and none was tried in code. The catalogue says how a partition is set now, and not how it was when a change was made, so trusting it could
lose a delete in silence. Give a partition the setting in the transaction that makes it.

**Test.** `test_a_row_of_nulls_is_not_taken_for_another_partitions_key` in `tests/connectors/postgres/test_migrations.py`, which is expected to fail.

**Cost.** A valid change is a bad record. It is never silent.
