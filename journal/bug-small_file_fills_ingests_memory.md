# A small file could take all of `ingest`'s memory

**How it showed.** By reading: Parquet's dictionaries and runs let a few KB stand for gigabytes, and JSON lines were held by count, however
long they were.

**Found by.** The author of the fixes for files, as the review had asked.

**Cause.** Rows were read 65,536 at a time, whatever their size.

**Fix.** The footer decides how many rows are read at once, so that they take 64 MB, and a row that needs more is refused. Pages can hide
more than a footer shows, so on Linux `ingest` also caps its own growth at 4 GiB. JSON lines are held up to 16 MB, and a Kafka record of
JSON may have 32 MB.

**Test.** Three tests at the end of `tests/connectors/test_files.py`, the last in a process with a lower cap.

**Still open.** The loaders of an admin's `--graph` have the footer's bound, but no cap, since their memory grows with the graph.
`test_what_the_loaders_read_at_once_is_bounded_without_that_cap` is expected to fail.
