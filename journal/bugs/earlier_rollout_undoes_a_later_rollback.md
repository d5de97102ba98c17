# An earlier rollout undid a later one that went back

**Found by.** The tester of the operator's tools.

**How it showed.** A rollout was paused while it retired the replicas that an interrupted one had left. A later one went back to their model. The first then replaced it, and both exited with 0.

**Cause.** [A command went on](later_rollout_gives_way_to_an_earlier_one.md) if the serving model was that of any replica that it had seen at its start. A retiring replica's model can serve again only through a later command.

**Fix.** Only the serving and joining replicas count.

**Test.** `test_a_rollout_gives_way_if_a_later_one_goes_back_to_the_model_that_was_retiring` in `tests/cluster/test_overtaking.py`.
