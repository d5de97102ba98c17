# The backup of a full cluster was not restored

**How it showed.** Two workers of 500 MiB were written to until they were full, and backed up. `up --graph` with that backup, at the same size,
failed with "the cluster would refuse its first edge". No release had this bug.

**Found by.** A tester of the fixes to memory.

**Cause.** `up` [starts no new cluster without room](up_starts_a_cluster_without_room.md), and took a restored one for new.

**Fix.** A backup counts as a cluster that has filled up in use. It starts, and can be read, emptied or resized.

**Test.** `test_a_backup_is_restored_even_if_it_fills_its_workers` in `tests/cluster/test_replacing.py`.

**Cost.** A backup that is restored to workers that are too small is named by the warning in `status`, and not by `up`.
