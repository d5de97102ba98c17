# Changes of vertices were lost if a key changed in the middle of a split transaction

**How it showed.** A transaction was too large for one batch, and a unique index on the vertices' ids was dropped when part of it had been applied. A vertex whose row it had
inserted and then deleted kept its features. With an index that a longer migration made instead, an update was lost. Both were silent.

**Found by.** Reading [the fix before it](postgres_key_is_trusted_too_far.md), and then a test.

**Cause.** The keys decide which changes are applied at once, and which are netted at the commit. A new connection decided by the new keys, and skipped what came before
the bookmark as if the old one had decided the same.

**Fix.** If the bookmark is within a transaction, and was made under other keys or columns, that transaction's vertices are redone. Each is set at the commit by its last change,
and looked up if that was a delete. These updates have offsets of their own, past all others of the transaction. Until it ends, the bookmark's checksum of the keys is 0,
so that a successor redoes it too, and goes on from the same offset.

**Test.** `test_a_key_may_change_in_the_middle_of_a_split_transaction` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** Only for such a transaction: its rows of vertices are held in memory, a vertex may be set or removed a second time, and each new connection compares the tables again.
