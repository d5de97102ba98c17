# A shorter file is judged by its first 16 rows

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** A day's file of 550 new edges was refused, since it began with the same 20 rows as a longer one. A true earlier copy of 10 rows was applied again.

**Cause.** A bookmark has only the checksum of all its rows, and an alias only that of the first 16.

**Fix.** None was tried. Checksums at several lengths would narrow both, but a bookmark has at most 276 bytes.

**Test.** `test_a_shorter_file_is_applied_only_if_it_is_no_copy`, which is expected to fail, in `tests/connectors/test_ingest_once.py`.
