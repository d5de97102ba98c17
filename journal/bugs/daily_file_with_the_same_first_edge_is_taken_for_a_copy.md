# A daily file with the same first edge is taken for a copy (open)

**How it shows.** Each day's file sets the same 10,000 vertices, and then adds a few hundred edges. A shorter one whose first edge is also the same is refused as an earlier copy. 0.8.0 applied it.

**Found by.** The tester of the last fixes.

**Cause.** The checksums of a file's beginnings end among its vertices, so [only the first edge is compared](daily_file_with_the_same_vertices_is_taken_for_a_copy.md).

**Why it stays.** Undoing the check would again [double the edges of real copies](copy_that_begins_with_vertices_doubles_its_edges.md), which is worse. `--writer` gets past it. Checksums that count from the first edge were not tried.

**Test.** `test_the_same_vertices_and_first_edge_may_come_with_others`, in `tests/connectors/test_ingest_once.py`, is expected to fail.
