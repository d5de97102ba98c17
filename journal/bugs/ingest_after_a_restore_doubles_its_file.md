# `ingest` doubled its file after a restore

**How it showed.** A file of one edge was ingested, and the cluster was backed up and restored. The same command, which the docs say is safe to repeat, gave two edges.

**Found by.** The review of `7adf3aaf`.

**Cause.** A backup had no sequences and no bookmarks.

**Fix.** [It holds them](../writers-in-backups.md), as of exactly its position.

**Test.** `tests/connectors/test_restored_writers.py`.

**Cost.** One more file in a backup. One from an earlier release still lacks it.
