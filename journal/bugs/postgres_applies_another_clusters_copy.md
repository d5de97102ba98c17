# A connector applied a copy that was not staged for it

**How it showed.** A slot was dropped, and its name was used for a new cluster. The old cluster's connector applied the new one's copy, and had 10,000
edges for 5,000 rows. Any role that could make or write a table of that name could have had its own updates applied.

**Found by.** The review of `4293658`.

**Cause.** Nothing tied the table `SLOT_copy` to a bookmark.

**Fix.** A copy is applied only if the bookmark stands within it, the connector's own role owns the table, and its SHA-256 digest is the one in the
bookmark.

**Test.** `test_another_clusters_copy_is_neither_applied_nor_dropped` and `test_a_forged_copy_is_not_applied` in
`tests/connectors/postgres/test_slots.py`.

**Cost.** A copy that one role has staged cannot be finished by another.
