# Half a line of a growing CSV became an edge

**Found by.** The tester of files.

**How it showed.** `7,1234` of `7,1234567` was applied. Once the file had grown, it "differed", so its other rows never were.

**Cause.** The end of the file was taken for the end of a row. In a finished file it is one, and the bytes are the same.

**Fix.** While a program has the file open for writing, an unended line is left, and the command fails to say so. Otherwise it is applied, and the bookmark notes the file's size.
A later run that finds a difference reads the file cut to that size. If that fits the bookmark, only the last line has grown: one batch removes the false edge and applies the whole line. That batch has a bookmark too, so a kill at any point changes nothing.

**Test.** `tests/connectors/test_ingest_once.py`, from `test_a_last_line_that_grows_replaces_its_half` on.

**Cost.** A command with an unended file lists the machine's open files once. A mend reads the file again.

**Options.** Leaving or refusing every unended line would stop finished files, and waiting to see whether a file grows is a timer.
What stays open needs a writer that cannot be seen, such as one on another machine. Half a removal, or features for half an id, has then destroyed what was there, and can only be reported.
With `keep` and no times, taking back a false edge removes the oldest copy of that edge. `test_half_a_removal_takes_no_other_edge` is expected to fail.

**In 0.7.0,** half an edge without a time, and half a `remove_edge`, [are undone exactly](half_a_line_is_undone_by_removing_an_older_edge.md), and that test passes.
