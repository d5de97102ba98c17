# `--graph` loaded a file and its compressed copy

**Found by** the tester of the clients and connectors.

**How it showed.** `edges.csv` lay beside `edges.csv.gz`, as `gunzip -k` leaves them, and every edge was loaded twice. So it was with Parquet under two codecs.

**Cause.** Copies were found by their stored bytes.

**Fix.** Text is compared once it is unpacked, and Parquet by its rows, in `tables/graph_copies.py`. Only files that begin alike are read to their ends.

**Test.** `test_nor_does_a_copy_that_is_compressed` in `tests/cluster/test_graph_folder.py`.

**Cost.** Each listing of a graph reads the first 64 KiB of its text files, and the first batch of Parquet files that have equally many rows. That was not timed.

**Options.** Comparing only the used columns would refuse two days' files that have the same edges under different order numbers.
