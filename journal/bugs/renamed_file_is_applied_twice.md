# A file was applied twice after it had been compressed

**Found by.** The tester of files.

**How it showed.** `ingest events.csv`, `gzip` and `ingest events.csv.gz` doubled every edge. So did one path with `--writer` and then without.

**Cause.** A file's alias was a hash of its bytes, and a file with `--writer` took none.

**Fix.** The alias is a hash of its first 16 updates, so it outlasts compression and a change of format, and every file takes one. Aliases of bytes are still looked for.

**Test.** `test_a_copy_is_known_in_any_form`, and the test after it for old aliases.

**Cost.** A file with `--writer` takes two names and not one. A text file is scanned for quotes once more.

**Options.** Hashing the unpacked bytes would have missed other line ends and Parquet. A Parquet table of vertices keeps its alias of bytes, since today's often begins with all of yesterday's, and is meant.
