# A table that is sorted outside pandas gives features to other vertices

**Found by** the tester of the clients and connectors.

**How it showed.** A frame had the ids 1, 2, 3 as its index. It became an Arrow table, was sorted there, and was written or ingested. Vertex 1 got the features of vertex 3.

**Cause.** pandas saves evenly spaced ids only as a note of their range. Arrow reorders the rows and keeps the note, so the ids are lost before we see the table. pandas misreads it in the same way.

**Fix.** None can tell the two apart. We saved the sorted table, and an ordinary frame that has those rows under the ids 1, 2, 3. The Parquet files were equal, byte for byte.

**Test.** `test_an_index_is_sorted_with_its_rows` in `tests/connectors/test_text_files.py` is expected to fail.

**Options.** Refusing the note would stop `frame.set_index("id").to_parquet(...)` and `pyarrow.table(frame)` for all consecutive ids, which the manual allows.

## In 0.9.0

We tried believing the note only of a live frame. That stopped a plain `to_parquet` of a frame with consecutive ids, and `test_a_parquet_files_index_is_read_and_its_unused_columns_are_not` failed, so it was undone.
The two tables are also equal in memory and as Arrow streams, metadata included. So any rule either refuses the ordinary one, or reads the sorted one as pandas itself does.

## In 0.10.0

Closed by [a declared rule](../declared-columns.md). The note gives ids only in a live frame. A file or an Arrow table that needs it is refused, and is told to call `reset_index()`. The test is `test_a_note_of_a_range_gives_ids_only_in_a_live_frame`.
