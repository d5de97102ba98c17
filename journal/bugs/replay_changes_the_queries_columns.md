# `replay` changed or refused the other columns of its queries

**How it showed.** In JSON lines, text such as `2021-01-04T01:00:00+01:00` came out as a timestamp without its zone. A column that was null in the first megabyte and text later stopped the command.
So did ids that were numbers in some lines and strings in others. In Parquet from pandas, a named index of consecutive integers came back as both the index and a column, on which pandas refuses to sort or merge.

**Found by.** A tester who saved queries as a data scientist would.

**Cause.** Arrow's streaming reader of JSON guesses types from its first block, and takes any text that looks like a time for one. The index was made a column, but pandas' note of it stayed.

**Fix.** JSON lines are decoded by msgspec, and a first pass settles each column's type from all rows. That reads the file four times in place of two, so give large sets of queries as Parquet. The note is dropped once the index is a column.

**Test.** `test_the_queries_own_columns_come_out_as_they_went_in`, in `tests/connectors/test_replay.py`.
