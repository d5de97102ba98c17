# A new partition was trusted before its changes were seen

**How it showed.** One transaction made a partition, filled it and truncated it, while the connector lagged. The connector was killed, and its
successor added the edges of rows that were gone, and ran on.

**Found by.** A tester of the connectors and clients.

**Cause.** A new, empty partition needs no comparison, unless the slot then sends an earlier change of it. Only the process knew to look for that, but
the bookmark had the new shape at once.

**Fix.** The bookmark gets that shape only when the stream has reached the moment at which it was seen.

**Test.** `test_a_new_partition_is_not_trusted_before_its_changes_have_been_seen` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** A connector that is restarted before then compares the tables.
