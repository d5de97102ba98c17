# A header of numbers, totals, stray quotes and a piped list gave wrong edges

**Found by.** It was a known issue. The tester of files reproduced it.

**How it showed.** pandas' header `0,1` and a row of totals became edges. Two stray quotes hid the rows between them. Piped JSON lines doubled an undirected list.

**Cause.** Each is valid input with another reading, and the reader took the first that fitted.

**Fix.** A first row that counts up from 0 is refused until an option says what it is. A last row is refused if it is labelled as totals, or has the sums of both ids. A quoted cell is refused if its lines would each be a row.
JSON lines that come at once are judged whole, up to 16 MB. A slower or longer stream stops before the batch with which its lines would be refused as a file.

**Test.** `test_a_refusal_names_its_cause`, `test_piped_json_lines_that_come_at_once_are_checked_for_edges_both_ways` and `test_a_stream_stops_before_the_line_that_makes_it_a_list_both_ways`.

**Cost.** A list whose first edge is `0 1` needs `--no-header`. A text file's ids are cast once more, for their sums, which was not timed. A stream of undirected edges without `op` may stop, and a long one may have doubled some by then.

**Options.** Reading every pipe to its end would stop live streams for good. Forbidding line ends in cells would refuse what pandas writes.
