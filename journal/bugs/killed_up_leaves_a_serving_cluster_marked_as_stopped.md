# A killed `up` left a serving cluster marked as stopped

**Found by.** The tester of the operator's tools.

**How it showed.** `up` was hung up while it waited. The cluster served, but `resize` said that it was stopped, and `up --moved` accepted files that were copied while it ran, without its last writes.

**Cause.** `up` changed the folder's marks at its very end. `down` had the same mistake: it changed both before it stopped any node.

**Fix.** `started` is made before any node starts, and removed after the last has stopped. `stopped` goes as soon as any new replicas are withdrawn. `--copy` asks both, as `--moved` does.

**Test.** `test_a_folder_is_not_marked_as_stopped_while_its_nodes_may_run` in `tests/cluster/test_overtaking.py`.
