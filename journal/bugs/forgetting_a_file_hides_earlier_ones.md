# After one file was forgotten, another that had been moved was applied again

**How it showed.** Several files with the same first 4 KB were ingested, and an admin forgot the newest. An earlier one was then renamed, and `ingest` applied it a second time.

**Found by.** A tester of backups and restores, from a cost that [the fix before](file_that_begins_alike_hides_a_moved_one.md) had recorded.

**Cause.** Such files form a chain. The alias or link that led to a file was erased with it, and so was the way to all before it.

**Fix.** A link is named for its chain's alias and its writer, so `writers forget` can follow it. It points the alias past those that it forgets, and erases their links.

**Test.** `test_forgetting_a_file_hides_no_other_that_begins_alike` in `tests/connectors/test_ingest.py`.

**Cost.** One more request for each gap that is closed.
