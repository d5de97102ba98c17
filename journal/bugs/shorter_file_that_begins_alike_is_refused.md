# A shorter file was judged by its first 16 rows

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** A day's file of 550 new edges was refused, since it began with the same 20 rows as a longer one. A true earlier copy of 10 rows was applied again.

**Cause.** A bookmark had only the checksum of all its rows, and an alias only that of the first 16.

**Fix.** A bookmark also has a trail: one byte of the checksum at every length up to 64 updates, and then at lengths that each grow by a sixth.
A shorter file is refused only if it has the same trail as far as it goes. A last line without an end is not compared, since a copy may have been made within it.
An alias is now made from two updates, so a short copy finds its original.

**Test.** `tests/connectors/test_ingest_once.py`, from `test_a_shorter_file_is_applied_only_if_it_is_no_copy` on.

**Cost.** Log format 13: a file's bookmark is a MessagePack array, of at most 276 bytes as before. Those in JSON are still read.
Each new file reads the bookmarks of all that share its first two updates, and not only of those that share 16. That was not timed.

**Options.** Recognising every prefix exactly needs room for each row. So a shorter file of over 64 rows is still refused if only its last seventh differs, where applying it would repeat the rest.
A copy of only the first row is applied, like any single edge. A file that an earlier release ingested has no trail until it grows, and keeps its alias of 16 updates.
