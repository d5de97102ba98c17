# `--graph` passed over Parquet files with other endings

**How it showed.** Of `edges/a.parquet` and `edges/b.parquet.gzip`, only the first was loaded, and nothing was said.

**Found by.** A tester of the clients and connectors.

**Cause.** Other names were refused only if the folder had no `.parquet` file at all.

**Fix.** The names that tools give to Parquet files, such as `.parq`, `.parquet.gzip` and `000000_0`, are refused beside them too. Other files, such as checksums or the CSV that was converted, are still passed over, as the documents say.

**Test.** `test_parquet_under_another_name_is_not_passed_over` in `tests/cluster/test_graph_files.py`.

**Cost.** Such a file must be renamed, or moved away.
