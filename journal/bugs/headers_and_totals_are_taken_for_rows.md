# Headers and totals became rows, and a commented header was read backwards

**Found by.** The tester of the fixes for files and models, as leads.

**How it showed.** With `id=#`, a header `2019,2020` shifted all ids. pandas' `0,1` below any comment of equal width was an edge, and so was `Summe,4,6`. `# target,source` gave reversed edges.

**Cause.** Only a header that counts from 0 was doubted, any comment could vouch for it, and small totals needed an English label.

**Fix.** With `id=#`, a first row of different whole numbers, years or numbers that count up is refused if no row below has that form. A comment vouches for `0 1` only if it names the columns.
A comment of two names is refused unless the source is plainly first. A last row of sums is refused after any label that the rows just above lack.

**Test.** `test_a_refusal_names_its_cause` and `test_no_row_is_passed_over_where_rows_number_the_vertices`.

**Cost.** A list below `# user,item` needs `--column src=1 --column dst=2`, as it would need names below a plain header.

**Options.** Refusing every first row of whole numbers would stop OGB's integer features. Any two words split at spaces, so `# my graph` cannot be told from a header, and there only `from`, `src` or `source` as the second word is refused.
