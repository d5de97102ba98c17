# `rollout` and a restore took a model with another training's table

**How it showed.** A model with an `Embedding` was trained again, exported and rolled out. Every step succeeded, and all 100 rows
were neither the old model's nor the new one's. A restore with that file did the same.

**Found by.** A tester of the models.

**Cause.** A table's rows are features, and not in the model's file. Only the first `up` compared their digest.

**Fix.** `rollout` compares it with that of the model that serves, and a restore with that of the backup's model.

**Test.** `test_the_table_of_another_training_is_refused_unless_its_rows_are_to_be_written` in `tests/pyg/test_conventions.py`.

**Later.** The way round, `rollout --new-tables`, served the same mixture until the rows had been written. So did `up` with a folder that had lost its metadata,
and `ingest` of another training's rows. All are now refused, and [`rollout --graph`](../rolling-out-tables.md) brings the rows with the model.
