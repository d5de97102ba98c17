# `ingest` took a Parquet file of 0 bytes for no rows

**How it showed.** A failed export was ingested with success.

**Found by.** A review of the release.

**Cause.** The format was told by the first bytes, and without any it was JSON lines.

**Fix.** An empty file that is named as Parquet or as a table of text is refused.

**Test.** `test_a_parquet_file_of_no_bytes_is_refused`.

**Cost.** None.
