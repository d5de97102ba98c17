# A time under another name was dropped, so old edges counted as new

**Found by.** The tester of files.

**How it showed.** With `keep`, edges of 2020 whose time was in `createdAt`, `t`, a `DatetimeIndex` or a folder `dt=2020-01-31/` got today's time.

**Cause.** An unused time was known by eight exact names.

**Fix.** Edges with no `time` are refused if an unused column has the type of a date or time, or if half of its text looks like dates. Tables, frames, requests, files and folders go through the same function.
`--column` and `--ignore` now reach a folder's columns, or the refusal would have had no remedy.

**Test.** `test_edges_without_a_time_are_refused_if_another_column_may_be_it`, `test_a_frames_index_is_judged_with_its_columns` and `test_a_folders_date_is_refused_until_it_is_chosen_or_ignored`.

**Cost.** With `keep` and no `time`, all columns of text are read. That was not timed.

**Options.** Any number in the range of Unix times could have counted. But so would an order's number of ten digits, and an extra column must not stop a file. So a bare number still needs a word for time in its name.

## In 0.7.0

**Fix.** A number now counts by its value: nine in ten must be Unix times of 1992 to 2039 in some unit, or digits such as 20260131. Only a name that ends in `id` excuses it.
Text counts by the shape of a day, a word and a year, so no language's months are listed. Years followed by months count too, as in the folders `y=/m=/d=`. A column `time` that is all empty is the same as none.

**Test.** The first test above has these cases. See also `test_a_date_in_several_folders_is_not_dropped` and `test_an_empty_time_among_others_is_the_default_in_any_batch`.

**Cost.** With `keep` and no times, all columns of numbers are read too, and an order's number of ten digits may need `--ignore`. A Parquet file's first times are read twice. Neither was timed.

**Options.** We first judged each row whose time was empty. That refused tables in which only some rows take the default, as the contract allows. A spreadsheet's count of days, such as 46053, still cannot be told from an amount.
