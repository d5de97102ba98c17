# `up --loaders` restored a backup under the untrained stand-in

**How it showed.** A backup of a trained model's cluster was restored with `up --loaders 1`, and no `--model`. It served the stand-in.
[`init --loaders` refuses that](restore_by_loaders_serves_the_stand_in.md).

**Found by.** A tester of the operator's tools.

**Cause.** `up` kept the model in its folder until the graph was loaded, even if that was the stand-in for lack of one. It then took the file for the operator's
choice. So did an `up --graph` after a first `up` that had not finished.

**Fix.** The folder holds a model only if one was given.

**Test.** `test_up_does_not_put_the_stand_in_in_place_of_a_backups_model` in `tests/cluster/test_commands.py`.

**Cost.** None.
