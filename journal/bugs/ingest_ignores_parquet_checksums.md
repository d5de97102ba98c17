# `ingest` applied a damaged Parquet file

**How it showed.** One flipped bit in a backup's file became an edge to a vertex that never existed, though the page's checksum showed the
damage.

**Found by.** The review of `4293658`.

**Cause.** `ingest` and `--graph` each opened Parquet in their own way, and only `--graph` verified pages.

**Fix.** Both use `tables/parquet.py`. It also requires the pages to have as many rows as the footer says.

**Test.** `test_a_damaged_page_is_refused` in `tests/connectors/test_files.py`.
