# A copy that was one row behind its growing file was applied again

**Found by.** The tester of the clients and connectors.

**How it showed.** A file of 1,001 rows was ingested, and then a copy of its first 1,000. Those edges were doubled, with status 0.

**Cause.** A copy was known by the checksum of all the rows that had been applied, which a shorter file never reaches.

**Fix.** A file that adds edges, has another's alias of two or more updates, and ends before that one's bookmark is refused.

**Test.** `test_a_file_that_was_moved_or_copied_is_not_applied_again`, which had asserted that such a file is applied.

**Cost.** A shorter file that only begins alike needs a `--writer`. Any file that begins like another is read once more.

**Options.** A checksum for every row would tell the two apart, but a bookmark has a few hundred bytes.
