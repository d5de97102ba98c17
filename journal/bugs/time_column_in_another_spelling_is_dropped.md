# A time under another name was dropped, so old edges counted as new

**Found by.** The tester of files.

**How it showed.** With `keep`, edges of 2020 whose time was in `createdAt`, `t`, a `DatetimeIndex` or a folder `dt=2020-01-31/` got today's time.

**Cause.** An unused time was known by eight exact names.

**Fix.** Edges with no `time` are refused if an unused column has the type of a date or time, or if half of its text looks like dates. Tables, frames, requests, files and folders go through the same function.
`--column` and `--ignore` now reach a folder's columns, or the refusal would have had no remedy.

**Test.** `test_edges_without_a_time_are_refused_if_another_column_may_be_it`, `test_a_frames_index_is_judged_with_its_columns` and `test_a_folders_date_is_refused_until_it_is_chosen_or_ignored`.

**Cost.** With `keep` and no `time`, all columns of text are read. That was not timed.

**Options.** Any number in the range of Unix times could have counted. But so would an order's number of ten digits, and an extra column must not stop a file. So a bare number still needs a word for time in its name.
