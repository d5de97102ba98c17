# A resize took memory for every copy of an edge

**How it showed.** A vertex was removed and then given 100,000 copies of one edge, between the oldest and the newest snapshot that a new worker
was cut from. Replaying that removal took 195 bytes for each copy, though the graph keeps them all in one entry. It was not run in a cluster.

**Found by.** A review of the workers, which suspected it.

**Cause.** What such a removal takes from a newer snapshot is put back, with a record for each copy. All were made at once, and then sorted.

**Fix.** They are made and applied a slice at a time, at their snapshot's position.

**Test.** `test_putting_an_edge_back_takes_no_memory_for_each_of_its_copies` in `tests/dataflow/test_repartition.py`.

**Cost.** Such a window is applied in a part for each old partition that it puts something back into.
