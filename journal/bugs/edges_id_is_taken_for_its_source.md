# An edge's key `id` was taken for its source

**How it showed.** The columns `id, source, dst` gave edges from their keys, and so did a frame indexed by an evenly spaced `src`. In a file of vertices, `ingest` took `src` where `--graph` took `id`.

**Found by.** A review of the release.

**Cause.** `id` stood in for `src` in any row, and pandas keeps such an index only in the metadata.

**Fix.** `id` names only vertices, and not beside `src`. An index is rebuilt from the metadata if it has the table's length.

**Test.** `test_id_is_not_the_source_of_an_edge`, and `test_a_parquet_files_index_is_read_and_its_unused_columns_are_not`.

**Cost.** Edges whose source was called `id` must rename it. An Arrow table that was sorted after it came from pandas still has the note on its index, and PyArrow believes that too.
