# A text file's first rows were dropped as titles

**Found by.** The tester of the fixes for files and models.

**How it showed.** Two short CSV files that `cat` had joined lost all rows of the first, in `ingest`, `--graph` and `replay`'s queries. A file with no header lost its first row if that had more commas in a note than tabs. No release had this bug.

**Cause.** It came with the reading of titles. The later of two equal headers won, and a line above the table was judged as its own best separator split it.

**Fix.** No header is looked for below a row of an earlier one. Above a table with no header, a line is also split as the table is, and refused if it could then be a row.
Of 5,000 random small files, 264 lost rows before, and none does now.

**Test.** `test_a_first_row_of_another_shape_is_no_title` and three cases of `test_a_refusal_names_its_cause`, in `tests/connectors/test_text_files.py`.

**Cost.** Some titles with numbers are refused, until they begin with `#`.

**Options.** Reading such a line as a row would be a guess too.
