# A backup that loaders restored was taken for any graph

**How it showed.** A cluster that followed PostgreSQL was backed up, and restored with `init --loaders 2`. Its connector then copied the table on top
of the graph, and 100 edges became 200. With `--graph`, [that is refused](connector_resumes_against_a_restored_cluster.md).
The backup's model was not compared with the new one either.

**Found by.** A tester of the operator's tools.

**Cause.** Only `up` and `init` read `backup.json` and the model beside it, and with `--loaders` they never see the folder.

**Fix.** Loaders read both, from a folder or from S3. They refuse a model that reads the graph otherwise, and report the sources that were followed.
Those are recorded before the load counts.

**Test.** `test_loaders_heed_what_a_backup_says_of_itself` in `tests/cluster/loading/test_loading.py`.

**Cost.** A loader's bulletin has one more field. Whoever divides a backup's files by hand must give one loader those two.

**Since replaced.** A backup no longer lists its sources, but [holds their bookmarks](../writers-in-backups.md). After an older backup, every source is new, and [must name the graph](../naming-the-other-sources.md).
