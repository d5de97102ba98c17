# A backup that loaders restored was served by the untrained stand-in

**How it showed.** A backup of a cluster with a trained model was restored with `init --loaders 2`, and no `--model`. It said "Serving", and served
the stand-in. With `--graph`, that is refused.

**Found by.** A tester of the operator's tools, by reading, and shown by another.

**Cause.** Only the loaders see that the graph is a backup, and they did not know that no model had been given.

**Fix.** Their orders say so. They refuse, unless the backup's own model is the stand-in.

**Test.** `test_loaders_do_not_put_the_stand_in_in_place_of_a_backups_model` in `tests/cluster/loading/test_loading.py`.

**Cost.** The orders have one more field.
