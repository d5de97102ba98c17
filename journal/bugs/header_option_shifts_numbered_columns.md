# `--header` shifted columns that were chosen by number

**Found by.** The tester of the fixes for files and models.

**How it showed.** Under pandas' header `0,1,2`, `--column src=1 --column dst=2 --header` made edges of the second and third columns. No release had this bug.

**Cause.** Columns are numbered from 1, but with a header the numbers were taken for names, which pandas counts from 0.

**Fix.** Such a choice is refused, unless it chooses or ignores the column `0`, which shows that names are meant.

**Test.** `test_a_columns_number_is_not_taken_for_pandas_name_of_the_next`.

**Cost.** Such a file may need `--ignore 0`.
