# In a large window, a removal could take two copies, or miss an edge

**How it showed.** One arc of a cleared self loop stayed. On 0.4.0's own partitions, with two workers, one batch that removed the oldest copy of 150,000 edges took a copy too many in 2 of 12 tries.

**Found by.** The comparison with the oracle in `tests/graph/retention/test_expiry.py`, once removals were sliced in another way. [The simulator's trials at tiny sizes](../../lab/graphtide_lab/runners/simulator/readers.py) found it too, on one worker and on three.

**Cause.** A worker that owns both ends of an edge gets two records, which [no slice may part](slice_parted_an_edges_records.md). A slice that would begin at a target's record began one earlier. Among peers that record may have no twin, and the step back then parted the pair before it. Each half was resolved by itself. A whole copy could do the same, where a slice began with the removal of a vertex or at a split vertex: in 0.4.0, an edge that was added and cleared in one such window stayed.

**Fix.** `slice_bounds` steps back only onto a source's record.

**Test.** `test_among_peers_no_slice_parts_the_two_records_of_one_removal` in `tests/graph/retention/test_expiry.py`, and the test after it.

**Cost.** None.

**Options and wrong guesses.** The new slicing was suspected first. The old test had parted twins too, but with so few vertices, another removal in the slice usually chose the same copy and hid it.
