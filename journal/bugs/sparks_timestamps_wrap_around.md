# Spark's timestamps wrapped around outside the years 1677 to 2262

**Found by.** The tester of time and replay.

**How it showed.** 9999-12-31 in an INT96 column became 1816, in `ingest` and in `replay`'s queries.

**Cause.** Arrow reads INT96 as nanoseconds by default, and does not check for overflow.

**Fix.** The one function that opens Parquet reads them as microseconds.

**Test.** `test_sparks_timestamps_do_not_wrap_around`.

**Cost.** In `replay`'s output, other INT96 columns lose any nanoseconds. Spark writes none.

**Options.** Milliseconds would do for our times, but would have rounded those other columns.
