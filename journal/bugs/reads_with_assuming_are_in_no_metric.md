# Reads with `assuming` were in no metric

**How it showed.** A service that only scores events moved neither `graphtide_read_ids_total` nor `graphtide_stale_ids_total`, so its stale rows raised no alert.

**Found by.** The tester of the models.

**Cause.** Only the read threads counted, and questions do not pass through them.

**Fix.** The read server counts the rows in each reply to such a question, and adds them to the threads' totals.

**Test.** `test_rows_that_are_read_with_assuming_are_counted` in `tests/client/test_questions.py`.

**Cost.** One more Python call for each such read.
