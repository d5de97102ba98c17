# Loaders refused a divided backup of a model with a table

**How it showed.** One loader had a backup's `backup.json` and model, and another had its vertices. The second refused its rows as not known to be the model's,
with or without `--unchecked`. A restore from S3 divides a backup in the same way. It was never released.

**Found by.** A tester of restores, by reading.

**Cause.** Each loader judged its own rows, and only the one with the backup's model knew which tables they belong to.

**Fix.** A loader reports its doubt, and the coordinator fails the load unless some loader has a backup whose model names the tables.
That loader compares them with the `--model`, even if it has no vertices. New backups [record the tables in each file](backups_rows_met_another_model.md) too, but older ones must still load.

**Test.** `test_a_backups_model_vouches_for_the_rows_that_other_loaders_have` in `tests/cluster/test_table_rollout.py`.
