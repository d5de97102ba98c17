# `up --graph` loaded removals as edges

**How it showed.** A file that added an edge and then removed it was loaded as two edges.

**Found by.** The review of `4293658`.

**Cause.** The column `op` was never read, and neither was `type` in a graph without types.

**Fix.** Both are read. A row that does anything but add its edge or set its features is refused, with advice to ingest the file.

**Test.** `test_a_column_that_changes_what_a_row_means_is_not_ignored` in `tests/cluster/test_graph_files.py`.
