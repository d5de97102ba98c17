# A harmless comment stopped an edge list

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** Files that began with `# Downloaded from:`, `# directed, unweighted` or `# u,v` were refused.

**Cause.** Any two words could be taken for the columns' names in reverse.

**Fix.** Prose has a space after its comma, and two words with only a space between must name a target and a source.

**Test.** `test_the_same_edges_however_they_were_saved` in `tests/connectors/test_text_files.py`.

**Cost.** `# item, user` is read in the order of src and dst, as in 0.6.0. `# buyer,listing` is still refused.
