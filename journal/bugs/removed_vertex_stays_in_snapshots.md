# A removed vertex's id stayed in later snapshots

**How it showed.** Reads, dumps and backups no longer had the vertex, but its 8 bytes were in every later snapshot, for over ten minutes and across a restart. An id may be a customer's number.

**Found by.** The review of `7adf3aaf`.

**Cause.** An image listed the id of every number that the worker had given out. Numbers are released in sweeps, and only when many are idle.
It also held the split list, on which a removed vertex stays for 1,024 quiet windows and then two rounds of snapshots. Release 0.2.0 mended only the first.

**Fix.** A snapshot names only vertices that have edges or features. In place of the split list it has that list's version, and the *serials* of the listings whose edges it lacks.
A serial is the version that a listing gave the list, so it says nothing of the id. A snapshot is restored under the registry's list, and fits that if all its serials are still there.

| rejected | |
|---|---|
| A digest of the id | A small number is found again by trying |
| The version alone | It cannot tell a vertex that stayed from one that left and was listed again, behind others whose edges its owner must then keep |
| Leaving out only the ids of dead vertices | A split vertex's owner may have none of its edges, so only derived state knows whether it lives |

**What remains.** The registry's split list has the id until the vertex leaves that, as before. A snapshot that was being saved during the removal may hold it too, and is replaced in the worker's next turn.

**Test.** `test_no_later_image_has_the_id_of_a_removed_vertex`, in `tests/graph/test_removals.py`.
