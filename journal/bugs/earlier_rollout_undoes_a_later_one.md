# An earlier rollout undid a later one

**Found by.** The tester of the operator's tools.

**How it showed.** A rollout that resizes first was paused between its two halves. Another model was rolled out. When the first went on, it replaced that model, and both commands exited with 0.

**Cause.** The second half began as a new command would.

**Fix.** A rollout gives way if any replica has been added since its own, or if a model serves that is neither its own nor one that it saw at its start.

**Test.** `test_a_rollout_that_has_resized_first_gives_way_to_a_later_command` in `tests/cluster/test_overtaking.py`.
