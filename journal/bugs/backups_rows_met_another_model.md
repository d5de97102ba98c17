# `ingest` gave a model the rows of another training's table

**How it showed.** A typed model with two tables was backed up, trained again and rolled out with `--graph`. `ingest` of the backup's
`vertices/user/*.parquet`, as one would run to undo a mistaken write, then reported 300 rows. They were the old training's, and nothing marked the reads.

**Found by.** A tester of rollouts.

**Cause.** `ingest` compares a file's digest of its tables with the cluster's, and each could be missing or out of date.

- A backup's files left the digest out, since `rollout --new-tables` could have made the cluster's own untrue. Only the model beside them had it.
- For the same reason, a cluster in which `7adf3aaf` had rolled out new tables still named the first ones after its upgrade. It would accept the first training's
  files, and refuse those of the model that served. This was found by reading.
- `ingest` asked which tables served only as it started. One that was busy with edges during a rollout would then write the old rows. This too was found by reading.

**Fix.** A backup's files record the tables of its model. The upgrade to log format 8 replaces the description's digests with those of the model that serves.
Where there are tables, `ingest` asks which serve before each batch.
Having `ingest` read that model instead was not possible: the write token may not read weights.

**What stays.** The files of a backup from `7adf3aaf` or earlier record no tables, so `ingest` takes them as it takes any file of one's own.
A batch that was checked before a rollout's handover, and is held up until the command has ended, is written unnoticed. Both [were fixed later](known_k06_new_weights_meet_old_rows.md).

**Tests.** `test_the_new_rows_outlast_a_resize_and_are_in_a_backup` and `test_every_read_is_wholly_of_one_training_even_if_the_command_is_killed` in `tests/cluster/test_table_rollout.py`, and
`test_the_tables_are_those_of_the_model_that_format_7_last_rolled_out` in `tests/log/test_upgrading.py`.
