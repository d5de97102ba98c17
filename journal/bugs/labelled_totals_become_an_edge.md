# A row that says Total became an edge

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** Distinct counts, a filtered sheet's sums, and sums rounded to 15 digits were applied in silence. 0.6.0 refused them.

**Cause.** To let a firm named Total pass, the row was refused only if it had the exact sums or counts.

**Fix.** Below two or more rows, the label is enough, unless it recurs in the last 40 rows.

**Test.** `test_a_refusal_names_its_cause` in `tests/connectors/test_text_files.py`.

**Cost.** Such a firm's only row is refused if it comes last.
