# A row was taken for the header, because a pattern matched its words

**Found by.** The tester of the fixes for files and models.

**How it showed.** With `features=f*`, a file whose row had `female,false,fr,free` was refused for lack of its id's column. No release had this bug.

**Cause.** The line with the most cells that matched was the header, wherever it stood.

**Fix.** That of [the dropped rows](rows_are_dropped_as_titles.md).

**Test.** A case of `test_users_say_which_columns_mean_what`.

**Cost.** None.
