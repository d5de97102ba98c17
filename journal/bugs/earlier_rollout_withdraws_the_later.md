# Interrupting a rollout cancelled its repeat

**How it showed.** The same `rollout` was started twice, and the first was interrupted. The second failed with "another operator has withdrawn the new replicas".

**Found by.** The tester of resizing.

**Cause.** A later command adopts joining replicas of the design that it wants, but nothing recorded whose they were.

**Fix.** `Topology.command` names their owner, and adopting them changes it. Waiting, handing over and withdrawing all require it, the last two in their compare-and-set. That covers `resize` too.

**Test.** `test_replicas_that_a_later_command_has_adopted_are_left_to_it` in `tests/cluster/test_overtaking.py`.

**Cost.** One field in the topology.

**Options.** Never adopting is simpler, but running a killed command again would then throw away all its catching up.
