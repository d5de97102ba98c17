# An attribute written as (3.5) was read as 3.5

**How it showed.** A spreadsheet's negative number, saved as CSV, lost its sign with no message. No release had this.

**Found by.** Saving a sample in the ways that spreadsheets do.

**Cause.** Parentheses were stripped from text, so that Python's tuples could be read as lists.

**Fix.** They are stripped only around a comma. `(3.5)` is refused as no number.

**Test.** `test_parentheses_make_a_tuple_only_with_a_comma`.
