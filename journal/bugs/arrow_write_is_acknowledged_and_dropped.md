# An Arrow write with other names for its columns was acknowledged, and dropped

**Found by.** The tester of the clients.

**How it showed.** 1,000 edges with the columns `source` and `target` got 200 and a position, and none was saved. The mended batch, under the same writer and sequence, was then taken for a repeat.
A read with a column `ids` got no rows. Kafka's Arrow records go through the same reader.

**Cause.** `read_stream` built a new table from the columns that it knew. Built from none, a table has no rows, and an empty batch is valid.

**Fix.** Rows with no known column are refused, with the names that were found. The reader also compares the rows that it returns with those that the stream's messages announce, so no later change to it can lose any.
The other decoders were read for the same mistake. A JSON body with `updates` twice kept only the last, and is now refused. A text file's only row could be [taken for its header](first_row_taken_for_a_header_shifts_all_ids.md).

**Test.** `test_rows_with_no_known_column_are_not_taken_for_no_rows`.

**Cost.** None. Passing on a table of rows without columns was the other option, but its message could not have named the caller's columns.
