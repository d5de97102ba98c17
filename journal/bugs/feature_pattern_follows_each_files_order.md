# A pattern of features followed each file's own order

**Found by.** The tester of files.

**How it showed.** With `features=f*`, a file with `f2,f1` beside one with `f1,f2` had its features swapped. `--ignore` did not take a column out of a pattern.

**Cause.** A pattern was matched anew in each file, and in each JSON line.

**Fix.** The first file settles the columns for the whole command or table. Others are read in its order if that counts up, and are otherwise refused.
Numbered columns that do not count up are refused even in a single file, since another command may have read another order.

**Test.** `test_a_pattern_means_the_same_columns_in_every_file` and `test_the_files_of_a_table_are_read_alike`.

**Cost.** Each file is opened once more.

**Options.** Always sorting would have changed, in silence, the features of a model that was trained on `f1, f10, f2`. Separate commands still cannot compare the orders of names such as `age` and `height`, and only print them.
