# A moved file was applied again, once another had begun with the same 4 KB

**How it showed.** Two files of JSON lines had the same first 200 rows, and both were ingested. The first was renamed, and `ingest` applied it a second time.

**Found by.** A tester of the connectors.

**Cause.** A file's alias is named for its first 4 KB, and named one writer. The second file took it over.

**Fix.** A file that takes an alias leaves a link to the writer that had it. A new path is compared with all of those, in one reading.

**Test.** `test_each_of_several_files_that_begin_alike_is_recognised` in `tests/connectors/test_ingest.py`.

**Cost.** A new file takes two more requests for each earlier one that begins alike, and each file still takes two names.
