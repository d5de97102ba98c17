# A small file could take all of the memory of `ingest`, or of a loader

**How it showed.** By reading: Parquet's dictionaries and runs let a few KB stand for gigabytes, and JSON lines were held by count, however
long they were.

**Found by.** The author of the fixes for files, as the review had asked.

**Cause.** Rows were read 65,536 at a time, whatever their size.

**Fix.** The footer and the dictionaries of strings decide how many rows are read at once, so that they take 64 MB, and a row that needs more is refused. Pages can hide
more than those show, so on Linux `ingest` also caps its own growth at 4 GiB. A loader of `--graph` grows with the graph, so it has that cap while it reads each batch.
JSON lines are held up to 16 MB, and a Kafka record of JSON may have 32 MB.

**Test.** Four tests at the end of `tests/connectors/test_files.py`, and `test_a_small_file_that_stands_for_much_more_meets_a_cap` in `tests/cluster/loading/test_loading.py`.

**Cost.** The first page of each column of strings is read twice in each row group.
