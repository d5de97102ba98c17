# Checks that were new in 0.6.0 refused files that 0.4.0 read

**Found by.** The tester of the fixes for files and models, who compared the two releases. Variants of our samples showed the last two.

| how it showed | cause | fix |
|---|---|---|
| A file that begins with the only edge of another was a copy. | One update identified a file. | A file of one row is known by its text. |
| `time=2026-01/`, or a local day's folder, disagreed with the rows' times. | A folder was a day in UTC. | It is a year, month or day in any zone. Rows that are all dates must still be in it exactly. |
| A last row of the firm `Total` was totals. | The label alone decided. | Its ids must be sums or counts too. |
| A text `time` differed from the index that was parsed from it. | Text was compared with timestamps. | They are compared as times. |
| With `id=#`, lines that end in CR CR LF, or a blank line below a title, were empty rows. | Every blank line counted. | Those two cannot be rows, and are passed over. |
| A quoted address whose second line begins with a number hid a row. | One number made a row. | All its ids must be values. |
| `id features label` above lists with commas was a title. | Its rows split better at commas. | They have as many words as it has. |
| `features=*` took the empty column after a final separator. | `*` matched no name too. | It needs a name. |
| `0,5;1,5` could be a title. | It split better at commas. | The refusal names the decimal comma. |

**Test.** `tests/connectors/test_text_files.py`, `tests/tables/test_time_columns.py` and `test_a_file_may_begin_with_the_only_edge_of_another`.

**Cost.** A file of one row is no longer recognised once it is converted to another format.

**Options.** With `id=#`, a blank line among the rows stays refused, since it may stand for a vertex.
