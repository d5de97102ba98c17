# A worker whose memory had failed passed its wrong graph on in a snapshot

**How it showed.** We spoiled a vertex's features in the memory of the replica that was saving the snapshots, ran `verify`, and then killed a sound worker. It loaded
the wrong graph. Two replicas then agreed on wrong rows, and served them unmarked. Of three, the wrong ones had the majority.

**Found by.** A tester of [the fix for outvoted workers](outvoted_worker_saves_snapshots.md), whose author had foreseen it.

**Cause.** Replicas share their snapshots, and nothing checked what was saved. An audit can take 512 s to come to a fault, and cannot tell which of two replicas has it.

**Fix.** Each change to the graph now also changes running checksums (`graph/checksums.py`) of the features, and of all lists with their attributes. Once a worker has copied its graph
for a snapshot, it compares the graph with them, each id with the index, and each owner's flag with its id. If anything differs it saves nothing, says that `the graph has changed by itself`, and exits.
Its restart loads the last snapshot, which passed the same check, and replays the log. That also mends a lone replica. So a worker whose audit has failed may go on saving: the audit judges what is derived, and the
checksums judge what is saved.

An earlier fix stays, for faults that checksums miss. A worker in dispute saves none, unless no majority is against it and its digests have had no answer for 20 s. A worker of a majority replaces the snapshot at once.

**The copy itself** was at first not checked. Now the finished image is taken away from the same sums. For features those are the running sums as they were when the copy began.
The running sums of lists also hold the mirrors' arcs, which no image has. So each list is added to a sum of its own as it is copied, and the check of the graph, which follows, vouches for what was added.
The other way was to take the mirrors' lists away too, each before its first change. That saves a pass on a lone worker, but needs a flag for every mirror, and the copy is about to be replaced by one that streams.
Ids are compared with the index's.

**What is left** is the assumption that memory corrects its errors. The checksums miss a fault in something on its way:

- an update, between [the checksum of its window](../../docs/guarantees.md#how-the-cluster-checks-itself) and being stored;
- the copy for a snapshot, between its check and getting its own checksum, or between being loaded and being stored. If only the copy is spoiled, a replica that has not loaded it disagrees with one that has, and an audit finds that;
- the pieces that a resize or a backup merges, and any snapshot that an earlier release saved.

More checksums could shorten these stretches. None could cover the work that turns one form into the next, since the same memory holds its input and its result. Only a second machine could: a snapshot would
count once another replica had confirmed its digest. We did not build that. Both would have to copy the whole graph at one position, no log could be trimmed while either was away, and a lone replica would gain nothing.
Snapshots for each replica would double the storage, and still not tell which of two is right.

**Test.** `tests/graph/test_checksums.py` flips one bit in each kind of place. There, `test_a_fault_in_the_copy_alone_is_found` flips one in each of the copy's arrays. In `tests/e2e/test_disagreement.py`:
`test_a_restart_does_not_spread_a_fault_that_no_audit_has_found_yet`, `test_of_two_replicas_that_disagree_neither_replaces_the_snapshot` and `test_a_majority_replaces_the_snapshot_without_waiting_for_its_turn`.

**Cost.** No format changed. On one core of a busy machine, in one run, with a partition of 6.4M entries and 16 features:

| CPU time | before | after |
|---|---|---|
| storing its share of 100,000 changes of edges | 35 ms | 37 ms |
| storing its share of 100,000 changes of features | 6 ms | 14 ms |
| copying it for a snapshot, or before its first window | 197 ms | 273 ms |
| restoring it | 734 ms | 726 ms |

The check's slices are sized for the average list. With 30M edges, all at the 20,000 oldest vertices, one slice took 83 ms, and the average 6 ms.
A fault costs a restart, even if an update has overwritten it since. While two replicas disagree and both pass the check, the log is not trimmed, so recoveries get longer, and writers wait if it fills.
Each worker of a majority saves one more snapshot.
