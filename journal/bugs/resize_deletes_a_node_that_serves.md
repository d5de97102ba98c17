# A resize under `up` deleted a node that served

**How it showed.** `worker-0` had once been replaced by the spare, and was idle since. A new node was paused during a resize, and `worker-0` took its place.
When the old replica was retired, `worker-0` was stopped and deleted. Reads stopped for about 5 s. No data was lost.

**Found by.** A tester of the operator's tools.

**Cause.** `up` deletes a node with the replica that it was made for, but an idle node could take over in any replica. A new node could likewise take over in an old replica, and be deleted by a withdrawal.

**Fix.** Such a node takes over only in the replicas that were added together with its own. Choosing the nodes to delete by what they hold would have raced with takeovers.

**Test.** `test_an_idle_node_takes_over_only_in_the_replicas_that_it_is_deleted_with` in `tests/node/worker/assignments/test_search.py`.

**Cost.** While the spare serves in an old replica, the node that it replaced does not stand in for a new one. That is restarted instead, and the resize waits for it.
