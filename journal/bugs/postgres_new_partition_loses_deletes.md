# Deletes in a new partition did nothing

**How it showed.** A table gained a partition with a primary key. Its rows were inserted and deleted, and their 50 edges stayed, with no stop and no
lag.

**Found by.** The review of `4293658`.

**Cause.** A partition does not inherit `REPLICA IDENTITY FULL`. The server marks its old rows as whole if the table's are, and sends nulls beyond the
key. A null end means no edge.

**Fix.** The server announces each partition, with its identity, before its first change. The decoder remembers the keys of those that lack whole old
rows. An old row that has exactly such a key is a bad record. Inserts are followed as before, and a warning gives the cure as soon as the partition
appears.

**Test.** `test_a_delete_from_a_partition_that_sends_only_its_key_is_a_bad_record` in `tests/connectors/postgres/test_migrations.py`.
