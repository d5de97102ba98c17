# A delete of Debezium's left its edge

**How it showed.** With PostgreSQL's default replica identity, a delete's old row has zeros outside its key. The connector removed the edge 0 -> 0, and the row's edge stayed, with no message.

**Found by.** The review of `7adf3aaf`.

**Cause.** The edge to remove was read from `before`.

**Fix.** [Each key's edges are kept](../debezium-by-key.md), and `before` is never read.

**Test.** `test_a_delete_or_a_tombstone_needs_only_its_key` in `tests/connectors/test_debezium.py`. Every delete in the seeded histories has such a placeholder.

**Cost.** Edges need `key` in the mapping, and a disk.
