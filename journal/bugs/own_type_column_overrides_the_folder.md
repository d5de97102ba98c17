# A file's own column overrode its folder

**Found by.** The tester of files.

**How it showed.** A column `type` of 0 and 1, in `vertices/user/`, wrote users' features over items'.

**Cause.** A folder only filled in what a file lacked, and was never compared with it.

**Fix.** `FolderColumns` compares each checked batch with all that the folders say, in the same way for tables and JSON lines. A frame's index is compared with a column of its name.

**Test.** `test_a_row_that_disagrees_with_its_folder_is_refused`.

**Cost.** None that was seen.

**Options.** Letting the folder win would be as much of a guess. Refusing any such column, as `--graph` does, would stop data sets that keep a partition's column in their files too.
