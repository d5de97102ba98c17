# A delete was added, if its mark was in a long Parquet column

**Found by.** It was a known issue. The tester of files reproduced it.

**How it showed.** A cell `delete` was not seen in a column of over 32 bytes a row.

**Cause.** Such a column was taken for a key, and was not read.

**Fix.** It is read.

**Test.** `test_a_marker_is_seen_among_long_text`.

**Cost.** Long unused text is read and matched, unless it is named as free text or in `--ignore`. That was not timed.

**Options.** A delete that is marked only by a neutral name and value, such as `flag = 1`, stays open. The same bytes are an ordinary table with an extra column, so no reader can tell the two apart.
Refusing every unknown column would close it, and would stop most exports. `test_a_delete_with_a_neutral_mark_is_not_added` is expected to fail.

## In 0.10.0

Closed by [a declared rule](../declared-columns.md). Every column is used or ignored by name, so no mark is passed over unless the user says so. The test is `test_a_column_is_refused_until_it_is_ignored`.
