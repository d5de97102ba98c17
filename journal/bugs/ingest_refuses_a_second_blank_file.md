# A second blank file was refused as a copy

**How it showed.** Of two files that held only a newline, as an export of a quiet hour may, `ingest` refused the second, and left the files after it.

**Found by.** A tester of the connectors and clients.

**Cause.** A blank line is a row, so the second began with the rows of the first.

**Fix.** A file whose sample is blank is not looked up.

**Test.** `test_blank_files_are_not_copies_of_each_other` in `tests/connectors/test_ingest.py`.

**Cost.** None.
