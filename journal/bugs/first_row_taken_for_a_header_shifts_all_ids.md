# A first row was taken for a header, so each vertex got the next one's features

**Found by.** The tester of files.

**How it showed.** A file of one feature with `id=#`, or an edge list with the time first, lost its first row. So did one whose first cell was empty or `nan`. An empty line shifted all later ids.

**Cause.** A line was data only if it had several cells and began with a number. Anything else fell back to being a header.

**Fix.** `text_layout.py` turns that round: a header names a column that is looked for, or has only words. A row that could be either is refused until `--header` or `--no-header` says which. Where rows number the vertices, an empty one is refused.

**Test.** `test_a_first_row_of_values_is_no_header` and `test_no_row_is_passed_over_where_rows_number_the_vertices`.

**Cost.** Some files need an option.

**Options.** `csv.Sniffer` votes, and so guesses. A header of other numbers, such as `2019,2020`, cannot be told from a row, and needs `--header`.
