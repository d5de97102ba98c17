# A removed vertex's id stayed in later snapshots (open for split vertices)

**How it showed.** Reads, dumps and backups no longer had the vertex, but its 8 bytes were in every later snapshot, for over ten minutes and across a restart. An id may be a customer's number.

**Found by.** The review of `7adf3aaf`.

**Cause.** An image listed the id of every number that the worker had given out. Numbers are released in sweeps, and only when many are idle.

**Fix.** An image names only the neighbours that its entries refer to. Releasing the number at once would not have been enough: no number is released while a dump or a snapshot is being made.

**Still open.** A snapshot also holds the split list. A split vertex, which only a replica of several workers has, stays on that for 1,024 quiet windows and then two rounds of snapshots.
Storing a digest in place of the id would pass a search for its bytes, but a small number is found again by trying, so we did not build that. The fix is to take a removed vertex off the list at once,
and to save the list's version in place of the list. That changes the snapshots' format.

**Test.** `test_no_later_image_has_the_id_of_a_removed_vertex`, in `tests/graph/test_removals.py`. Its case with a split vertex is expected to fail.

**Cost.** One more pass over the image's entries, with a random access for each.
