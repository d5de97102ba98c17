# `ingest -` applied rows that the shell had skipped

**Found by.** The tester of the clients and connectors.

**How it showed.** `{ head -n 60 >/dev/null; graphtide ingest -; } < edges.csv` applied all 100 rows.

**Cause.** An input that could seek was opened again, from its first byte.

**Fix.** One that does not stand at its start is copied from there, as a pipe is.

**Test.** `test_standard_input_is_read_from_where_the_shell_left_it`.

**Cost.** A temporary copy of the rest.

**Options.** Every reader could have taken an offset, for this one idiom.
