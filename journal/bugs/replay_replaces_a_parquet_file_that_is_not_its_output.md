# `replay` replaced a file that was not its output

**Found by.** The tester of time and replay.

**How it showed.** With the output left out, the last file of events was overwritten if its last column was `embedding`. So was any file that is not Parquet, such as `last.edges`.

**Cause.** An earlier output was known by the name of its last column, and a file that could not be read passed.

**Fix.** An output has a mark in its footer, and no other file with content is replaced.

**Test.** `test_only_an_earlier_output_is_replaced`.

**Cost.** An output of an earlier release has no mark, and must be deleted first.

**Options.** Tools copy a schema's metadata to the files that they derive, so the mark is not there.
