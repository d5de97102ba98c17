# A withdrawn resize waited out its timeout

**How it showed.** Another command withdrew its replicas while it waited for their snapshots. It went on waiting, for 30 minutes
by default, and then blamed the copies.

**Found by.** The review of `4293658`.

**Cause.** That wait never looked at the topology.

**Fix.** Every wait for copies ends once its replicas are withdrawn, or its layout is dropped.

**Test.** `test_a_resize_that_is_withdrawn_stops_waiting_for_copies` in `tests/cluster/test_overtaking.py`.
