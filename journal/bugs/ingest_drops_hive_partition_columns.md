# `ingest` lost the columns by which a dataset was partitioned

**How it showed.** `to_parquet(folder, partition_cols=["op"])` keeps that column only in the folders' names. `ingest folder/*/*.parquet` added the edges under `op=remove_edge/`, and succeeded. Partitioned by `kind`, every edge became kind 0.

**Found by.** A tester of the clients and connectors.

**Cause.** Only the file's own columns were read, and `op` and `kind` have defaults.

**Fix.** The folders named `COLUMN=VALUE` just above a file now count as its columns, in Parquet and in JSON lines, unless a row has its own. That holds for each column whose absence may pass unnoticed. One such as `edge_type=3` is refused, as that column is.
So are edges that are partitioned by `src` and have an `id`, which was taken for their source.

**Test.** `test_the_folders_of_a_partitioned_dataset_are_its_columns` and the three after it, in `tests/connectors/test_files.py`.

**Cost.** A file in a folder such as `kind=raw`, or of vertices in `type=daily` for a graph without types, is refused, though that name may mean something else. A file that was ingested wrongly before now differs from what was applied, and says so.
