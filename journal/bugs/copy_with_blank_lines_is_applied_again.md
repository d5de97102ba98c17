# A copy with blank lines was applied again

**Found by** the tester of the clients and connectors.

**How it showed.** An ingested CSV file was converted to JSON lines, with a blank line after each chunk. That doubled its edges, with status 0.

**Cause.** A bookmark counts lines, and its checksum covers updates. So the copy was compared at the wrong row, and did not count as shorter either.

**Fix.** A new file is compared both at that number of lines and at that number of updates. Only its updates count towards being shorter.

**Test.** `test_blank_lines_do_not_hide_a_copy` in `tests/connectors/test_ingest_once.py`.

**Cost.** None in format. If the original had blank lines, and the copy has other ones and has also grown past it, the copy is still not known.

**Options.** Counting updates in the bookmark would close that too, but the largest bookmark has no room for another number.
