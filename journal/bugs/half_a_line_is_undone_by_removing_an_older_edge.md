# Half a line was undone by removing an older edge, in silence

**Found by.** The tester of the fixes for files and models.

**How it showed.** With `keep`, a file ended in `1,2,`, with its time still to come. Once it had grown, the graph had that edge at the clock's time, and had lost the copy of January.

**Cause.** An edge without a time gets the clock's, which `ingest` does not learn. A removal without a time takes the oldest copy.

**Fix.** Only the silence is mended: the run names the edge and fails once, as for [half a removal](growing_csv_gives_an_edge_of_half_a_line.md).

**Test.** `test_half_an_edge_is_reported_if_an_older_copy_may_be_removed_for_it`.

**Cost.** The run fails even if the edge had no other copy.

**Options.** An exact removal needs the clock at the batch's position, which an acknowledgement does not give.
