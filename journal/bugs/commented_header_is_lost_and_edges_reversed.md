# A header in a comment was lost, and edges were reversed

**Found by.** The tester of files.

**How it showed.** `# dst src` was passed over if an empty line or another comment followed it.

**Cause.** Only the line just above the rows was looked at.

**Fix.** All comments above the rows are, and the one with the most known names counts. Two that differ are refused, and so is one that has `dst` before `src` and does not fit the rows.
A file without a header is also refused beside one whose header is `dst,src`, as `split` leaves them.

**Test.** `test_the_same_edges_however_they_were_saved` and `test_the_files_of_a_table_are_read_alike`.

**Cost.** None.

**Options.** Names such as `target source` could be listed, but no list is complete. The commands print which column they took for what.
