# A removal on a last line without an end could remove nothing

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** With `keep`, four files that each removed one of four copies were ingested at once. Copies were left in four of six tries.

**Cause.** The removal was sent with the time of the oldest copy at its lookup, which another writer could take first.

**Fix.** It is sent as the line has it. The noted time serves only to put the copy back.

**Test.** `test_a_last_lines_removal_takes_the_next_copy_if_another_writer_took_the_oldest` in `tests/connectors/test_ingest_once.py`.

**Limit.** If such a race meets a line that also turns out to be half, the copy that is put back is the one that was looked up.
