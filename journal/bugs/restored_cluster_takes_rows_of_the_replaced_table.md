# A restored cluster took rows of a replaced table

**Found by.** The tester of the operator's tools.

**How it showed.** After a rollout, an HTTP writer of the old table's rows was refused. After a backup and a restore, the same request was acknowledged, and the new weights were served on its row.

**Cause.** A writer that names no tables is taken to know the cluster's first. A restored cluster took those of its backup for the first.

**Fix.** `backup.json` has the name of the first tables, and a restore keeps it in the description. A backup from 0.7.0 or earlier has no such name, and is restored as before.

**Test.** `test_a_restored_cluster_knows_which_tables_its_writers_began_with` in `tests/cluster/test_table_rollout.py`. It needs the new field, so the failure without the fix is that of the tester's script.

**Cost.** One more field in a backup's list, a loader's bulletin and the description (log format 13).
