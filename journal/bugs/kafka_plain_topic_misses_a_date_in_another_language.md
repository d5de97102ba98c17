# A plain topic misses an unused date in another language (open)

**Found by.** A fixer of the connectors, by reading. A test with a mock of the broker confirms it.

**How it shows.** The model has `keep`, and a plain entry names no `time`. A record has `"31 de enero de 2026"` in an unused column whose name suggests no time. The connector does not stop, so the edge gets the clock's time and counts as new.

**Cause.** A file is refused if half of a column's cells look like a day, some words and a year. A record has only one cell, so it is judged by the stricter pattern, which knows English months.

**Test.** `test_an_unused_time_in_another_language_stops_a_topic` in `tests/connectors/test_time_limits.py` is expected to fail.

**Options.** The files' pattern also fits `"12 Main Street 2000"`, so one free text would stop a topic, even with `--dead-letter`. Requiring every such entry to state that it has no time would stop all the mappings that rely on the clock's.
