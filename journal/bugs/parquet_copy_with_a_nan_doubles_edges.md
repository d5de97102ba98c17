# `--graph` loaded a recompressed Parquet copy that had a NaN

**Found by** the tester of the fixes to sources.

**How it showed.** `edges/` had one table under two codecs, with one NaN in an unused column. Every edge was loaded twice.

**Cause.** [The check for copies](graph_with_a_file_and_its_gzip_doubles_edges.md) used Arrow's equality, in which a NaN differs from itself.

**Fix.** Two columns that Arrow finds unequal are written to Parquet in memory, and those bytes are compared. That covers a NaN in a list or a struct too.

**Test.** `test_nor_does_a_copy_that_has_a_nan` in `tests/cluster/test_graph_folder.py`.

**Cost.** Only files that begin alike pay for it. That was not timed.

**Options.** Comparing with NumPy would need a case for each nested type.
