# A process with over 1,023 descriptors could not read lines, or follow PostgreSQL

**How it showed.** A test failed in CI with "filedescriptor out of range in select()". `ingest` of JSON lines and the PostgreSQL connector waited in the same way,
so either would stop with that error if it had inherited so many descriptors.

**Found by.** CI, and then a search for the same call.

**Cause.** `select` takes no descriptor above 1,023.

**Fix.** They wait with `poll`, and so do the tests. Those of rot had left 1,800 blocks open, and now close them.
The lab's delayed packets keep `select`, since `poll` would make them up to a millisecond late, and a sandbox inherits no descriptors.

**Test.** `test_lines_are_read_in_a_process_that_has_over_a_thousand_files_open` in `tests/connectors/test_files.py`.

**Cost.** None.
