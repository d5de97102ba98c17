# `up --loaders` did not restore the backup of a full cluster

**How it showed.** A worker was written to until it was full, and backed up. `up --loaders 1` loaded that backup, and then stopped everything with "the cluster would refuse its
first edge". [`up --graph` restored it](backup_of_a_full_cluster_is_refused.md).

**Found by.** A tester of the operator's tools.

**Cause.** `up` looked in its own `--graph` to tell a backup, and only the loaders see theirs.

**Fix.** The cluster's description says whether it was restored, whoever saw the backup. `up` asks that.

**Test.** `test_a_backup_is_restored_even_if_it_fills_its_workers` in `tests/cluster/test_replacing.py`, with loaders.

**Cost.** The description and a loader's bulletin each have one more field.
