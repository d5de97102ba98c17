# An unnamed index of Unix times was taken for ids

**Found by** the tester of the fixes to files and connectors, before 0.8.0 was released.

**How it showed.** With `keep`, edges of 2020 got the present time and were served, if their Unix times were in a frame's unnamed index. 0.7.0 refused them.

**Cause.** [A fix](ordinary_columns_are_taken_for_times.md) took the numbers of every unnamed index for ids.

**Fix.** That part is undone. The index is judged like any other unused column.

**Test.** `test_unix_times_in_an_unnamed_index_are_noticed` in `tests/tables/test_time_columns.py`.

**Cost.** As in 0.7.0, an unnamed index of ids that look like Unix times must be dropped.

**Options.** Order and spread cannot tell the two apart: ids may ascend, and times may be shuffled.
