# Ordinary files were refused, with messages that missed the cause

**Found by.** The tester of files.

**How it showed.** Titles, R's quoted names, a header cell of two lines, booleans as features, and `--ignore` of a folder's column each stopped a file. So did a type's name in other letter case.

**Cause.** The first line with the word `id` was the header, lines were split one at a time, and folders' columns were added after the user's choices.

**Fix.** The line that is most like a header wins, and a title is known by its shape. Quoted cells may span lines, or be separated by spaces. `FolderColumns` applies the user's choices. A type's name is folded unless that would confuse two types.
In a file with semicolons, `0,5` was two features, and is now refused.

**Test.** `test_the_same_edges_however_they_were_saved`, `test_users_say_which_columns_mean_what`, `test_a_types_name_may_have_spaces_and_capitals` and `test_a_decimal_comma_does_not_make_two_features`.

**Cost.** None.

**Options.** Decimal commas and separators of thousands stay refused, since `1,234` has two readings. So do encodings other than UTF-8.
