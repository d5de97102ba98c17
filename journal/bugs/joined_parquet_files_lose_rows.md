# Of two Parquet files in one pipe, only the first was applied

**How it showed.** `cat a.parquet b.parquet | graphtide ingest -` applied the rows of the first, and succeeded.

**Found by.** The review of `4293658`.

**Cause.** Parquet is read from its footer, whose offsets count from the start. So the last file's footer was read with the first file's
pages.

**Fix.** Where a footer leaves part of a file unexplained, that much is searched for the end of one file and the start of the next. `ingest`
and `--graph` refuse it.

**Test.** `test_files_that_were_joined_are_refused`, for both.
