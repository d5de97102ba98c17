# A file that was ingested during `writers forget` hid files from the check for copies

**How it showed.** `writers forget` was held up after it had listed the writers. Meanwhile a file was ingested whose first 4 KB were those of the file that it was forgetting.
That new file, or else an earlier one like it, was then renamed, and `ingest` applied it a second time.

**Found by.** A tester of the clients and connectors. Another had suspected it from the code.

**Cause.** The command [mends the chain of such files](forgetting_a_file_hides_earlier_ones.md) by its list. It erased an alias that had since passed to the new file,
or failed to move it and erased the link behind it all the same.

**Fix.** An alias is only ever moved or emptied by compare-and-set. If a newer file has it, the command [looks again](two_forgets_hide_a_file.md). The sequencer drops a name that has never written
once its bookmark is emptied, which no earlier release ever did.

**Test.** `test_a_file_that_is_ingested_while_one_like_it_is_forgotten_hides_none` in `tests/connectors/test_ingest.py`.

**Cost.** None that we know of.
