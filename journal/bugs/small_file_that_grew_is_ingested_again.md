# A small file that had grown and was moved was applied again

**How it showed.** A file of one JSON line was ingested, gained a line, was ingested again, and was renamed as by a log's rotation. `ingest` applied both lines a second
time. Without the growth, it refused.

**Found by.** A tester of the connectors.

**Cause.** A file's alias is named for its first 4 KB. One that was smaller got it from the bytes that it had then, and nothing looked for that alias once it had more.

**Fix.** For a new path, `ingest` looks for an alias at the end of each row in the first 4 KB. A small file that has none of those gets one when it is next ingested.

**Test.** `test_a_small_file_is_recognised_after_it_has_grown` in `tests/connectors/test_ingest.py`.

**Cost.** A few hundred requests, all at once, for each new or small file of JSON lines. On a busy machine, 100 files of 300 short lines took 7.7 and 10.5 s, against 4.0 and 6.9 s.
And a file that begins with all the rows of an earlier one now needs a `--writer` even if that one was tiny.
