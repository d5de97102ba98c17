# Half a line was undone by removing an older edge, in silence

**Found by.** The tester of the fixes for files and models.

**How it showed.** With `keep`, a file ended in `1,2,`, with its time still to come. Once it had grown, the graph had that edge at the clock's time, and had lost the copy of January.

**Cause.** An edge without a time gets the clock's, which `ingest` does not learn. A removal without a time takes the oldest copy.

**Fix.** Only the silence is mended: the run names the edge and fails once, as for [half a removal](growing_csv_gives_an_edge_of_half_a_line.md).

**Test.** `test_half_an_edge_is_reported_if_an_older_copy_may_be_removed_for_it`.

**Cost.** The run fails even if the edge had no other copy.

**Options.** An exact removal needs the clock at the batch's position, which an acknowledgement does not give.

## In 0.7.0

**Fix.** The undoing is now exact. An unended line whose edge has no time is sent by itself, with the clock's time, which its bookmark notes first.
Before an unended `remove_edge`, `ingest` looks the edge up and notes whether it is there, and its oldest time. If the line grows, that copy is put back.

**Test.** `test_half_an_edge_without_a_time_costs_no_older_copy`, `test_half_a_removal_takes_no_other_edge` and `test_it_is_put_back_once_with_its_time`. Two of them kill a run before and after its write.

**Cost.** One more batch for such a file, and one question. That edge's time is the clock's just before its batch. Bookmarks have four more fields.

**Options.** We looked for a design that never undoes, and none exists. A closed file that ends within a line has the same bytes as a finished one, which must load whole. So one of the two is misjudged.
A size that is a multiple of 4,096, or a recent change, is only a hint. Learning the time after the write would lose it in a crash, and a write token cannot read the log's cuts.

**Still open.** Half a `clear_edges` or `remove_vertex`, or features for half an id, destroys more than a bookmark can hold. A write token may not look up a `remove_edge`.
The next run names each and fails once, as it does for half an edge that 0.6.0 applied.

## In 0.8.0

Nothing changed. We considered leaving an unended line if it cannot be undone. `op,src` above `remove_vertex,1` is both a finished file, which must load whole, and the start of one that removes vertex 12.
So that rule would stop finished files, and additions would still need undoing. It could delete only the lookup before a `remove_edge`.

That lookup has a gap too. If another writer removes the edge that half a line took, before the line grows, its removal finds nothing, and the edge is then put back.

## In 0.9.0

**Fix.** An unended `clear_edges` is looked up too. If it finds one copy and the model's edges have no attributes, the bookmark can hold that copy, and it is put back. If it finds none, the next run does not fail.
Each edge that is put back is now named in a warning, since another writer may have asked to remove it.

**Test.** `test_half_a_clearing_takes_no_other_edges`, and `test_so_is_the_edge_that_half_a_clearing_took`, which kills runs before and after their writes.

**Cost.** One more batch and one question for such a file. A cleared edge that is put back has the same gap as a removed one.

**Still open.** Several cleared copies, a removed vertex, features for half an id, and any removal under a write token. `test_half_an_id_removes_no_other_vertex` is expected to fail.

**Options.** `remove_vertex,1` must be applied, since it may be a finished file. To undo it, all the vertex's edges and features would have to be kept for as long as the file could grow, which is for ever.
That would keep the data of every vertex that a finished file removes last. Nor can the gap be closed: the graph is the same whether or not another writer's removal found nothing.
The count of such removals does not say which edge they meant, and misses a removed vertex.

## In 0.10.0

**Fix.** [Nothing is undone any more](../what-ingest-is-told.md). A last line without an end is applied only if the file is on a local disk and the kernel says that nobody has it open for writing, or with `--finished`.
A line that grows all the same stops every later run, until the user has corrected the graph and gives `--accept-grown-line`.

**Test.** `tests/connectors/test_growing.py`, above all `test_half_an_id_from_another_machine_removes_no_other_vertex`.

**Cost.** An unended file on a network disk, or of another user, needs `--finished`.
