# A backup that overlapped a rollout had the old model and the new graph

**How it showed.** While `backup` was paused, a model was rolled out with `--new-tables`, and its rows were written. The backup had those rows, and the
old model. It was restored with no complaint, and the embeddings were about 3 away from either model's.

**Found by.** A tester of the operator's tools.

**Cause.** The model was read first, and the position was chosen last. Only a change of size made the backup begin again.

**Fix.** Once it has its position, it asks the log's majority which model serves. If that is another, it begins again.

**Test.** `test_a_backup_has_the_model_that_served_at_its_position` in `tests/cluster/test_backup.py`.

**Cost.** A rollout that ends while snapshots are being copied has them copied again.
