# A plain topic missed an unused date in another language

**Found by.** A fixer of the connectors, by reading. A test with a mock of the broker confirms it.

**How it shows.** The model has `keep`, and a plain entry names no `time`. A record has `"31 de enero de 2026"` in an unused column whose name suggests no time. The connector does not stop, so the edge gets the clock's time and counts as new.

**Cause.** A file is refused if half of a column's cells look like a day, some words and a year. A record has only one cell, so it is judged by the stricter pattern, which knows English months.

**Fix.** With `keep`, a plain entry names its `time`, or says `time = false`. Otherwise the mapping is refused before any record is read. No cell is searched for dates any more.

**Test.** `test_with_keep_a_plain_entry_names_its_time_or_says_that_it_has_none` in `tests/connectors/test_times.py`.

**Cost.** One more line in each mapping that relies on the clock's time. Its digest stays the same, so the topic goes on where it was.

**Options.** The files' pattern also fits `"12 Main Street 2000"`, so one free text would have stopped a topic, even with `--dead-letter`.
