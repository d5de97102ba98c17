# A quote that was left open hid the rows after it

**How it showed.** A CSV or TSV whose unused cell began with `"` loaded only the rows up to it, or lost those up to the next quote, with no message. No release had this.

**Found by.** Reading files as databases dump them, with no quoting.

**Cause.** PyArrow takes what follows a quote for one cell, and accepts the end of the file, or a quote in the middle of a later cell, as its end.

**Fix.** Before any row is used, each line with an odd number of quotes goes through Python's strict reader. It is refused only if the bad cell spans lines, so `5" nail` stops nothing.
Forbidding line ends within cells was rejected, since pandas writes long NumPy rows so.

**Test.** `test_a_refusal_names_its_cause`.

**Cost.** A file with separators is read twice, which took 62 to 70 ns of about 300 for each edge. A later cell that happens to end in a quote makes valid CSV, and still hides the rows between.
