# With Ray's defaults, every node dies a minute after Ray's head is lost (open)

**How it shows.** Unless Ray was started with [the settings in the docs](../../docs/deployment.md), losing its head stops the whole cluster. The disks keep what was acknowledged.

**Found by.** The review of the known bugs, in the docs.

**Cause.** Ray's process on each machine ends when it has not reached the head for `RAY_gcs_rpc_server_reconnect_timeout_s`, and its actors end with it. A node is bound to its actor.

**Fix.** None. The setting is read when Ray starts, before Graphtide has a say. Nodes could outlive their actors, but then `ray stop` would leave them running, the placer could not dismiss one by killing its actor,
and a new actor would have to adopt the node that it finds. Or `up` could refuse such a Ray, which would break those who share theirs with others.

**Test.** `tests/cluster/ray/test_lost_head.py` is expected to fail. It runs one relay on a real Ray, whose wait is cut from 60 s to 3.
