# A row of nulls is taken for another partition's key

**How it showed.** A new partition got rows before it got `REPLICA IDENTITY FULL`. Then, in another partition, a row was updated whose columns were
all null but for its key. The connector stopped: "it lacks the old row". With `--dead-letter` the change would be set aside.

**Found by.** A tester of the connectors and clients.

**Cause.** A change does not say which partition it is from. One that lacks the setting sends its key, with nulls for the rest, which looks the same.
The server tells of the new setting only with that partition's next change.

**Fix.** A new connection is told of each partition again, before its first change. So at such a row, the connector saves its place and connects again, beginning
with that transaction. Only the partitions which that one changes can then be meant. The catalogue would not do: it says how a partition is set now.

Within one transaction, the server sends the same bytes for both kinds of row. So first the row is tried against the bounds of those partitions. If it is outside
them all, it is whole.

**Test.** `test_a_row_of_nulls_is_not_taken_for_another_partitions_key`, and the next two, in `tests/connectors/postgres/test_migrations.py`.

**Cost.** Three queries for each such row. If they do not settle it, a new connection, and half a second.

**Second fix.** Bounds say nothing of a default partition, or if they are on an expression. Then the tables are compared with the sums, which count such a row as whole.
If they agree, it had no other values. That costs one reading of the tables, and works with the publications that users have already made.
Its test is `test_a_row_of_nulls_may_share_a_transaction_with_a_default_partition_that_sends_keys`.

**Third fix.** Once that partition had really sent a key for a mapped row, the sums differed, and a row of nulls beside it was a bad record too. Now the row is also tried against the bounds of the
partitions that this connection was told are whole. If it is within one, it is that one's. A row that is within a default partition's bounds now always was, so it is a key with no further query.
Its test is `test_a_row_of_nulls_is_told_from_a_key_that_a_default_partition_sends_beside_it`.

**What cannot be told.** Bounds on an expression or a domain are not evaluated, since that could run another role's code. After a real key there, a row of nulls has the same bytes as one, and is a bad record with that reason.

**Tried: publishing without `publish_via_partition_root`.** On PostgreSQL 15 each change then names its partition, and a key is marked as a key (`K`) and a row of nulls as whole (`O`). That settles the case. It was not adopted, since it would
add a second way of decoding and remove none:

- Changes from before `ALTER PUBLICATION` still came under the parent's name. And the docs have users make the publication themselves, with that setting, so the connector often may not alter it. The bounds and the reconnecting would have to stay.
- No message named the parent any more. The changes of a partition that has since been dropped or detached could not be given to a mapped table, and `DELETE`, then `DROP` is the documented way to retire one.
- A partition's `TRUNCATE` was sent. It would become a bad record, where today a comparison lets an empty partition's pass.

What is left is a stop with its reason, and needs a partition that was written to before it was given `REPLICA IDENTITY FULL`.
