# With Ray's defaults, every node died a minute after Ray's head was lost (fixed)

**How it showed.** Unless Ray was started with [the settings in the docs](../../docs/deployment.md), losing its head stopped the whole cluster. The disks kept what was acknowledged.

**Found by.** The review of the known bugs, in the docs.

**Cause.** Ray's process on each machine ends when it has not reached the head for `RAY_gcs_rpc_server_reconnect_timeout_s`, and its actors end with it. A node was bound to its actor.

**Fix.** A node is no child of its actor, and ends only when it is stopped. A new actor adopts the node that it finds, if the settings are the same.
Killing an actor therefore stops nothing, so a sweep follows: a short-lived actor that stops the nodes on its machine for which the head has no actor. It can do nothing without the head.
The placer also sweeps each machine that is new to it, and `down` sweeps all.

A trial with a whole cluster showed that the placer never joined the next Ray: with all nodes well, it asked nothing of the dead one. It now calls the head every 10 s, and restarts if that fails.
Ray's automatic start is turned off, since that call, made as the placer exited, started a new Ray.

| rejected | |
|---|---|
| `up` refuses such a Ray | It would break those who share theirs with others. |
| A node judges why its actor died, by whether the head answers | A paused head, or one that was restarted empty, takes connections too. |
| A lasting actor on each machine that stops leftovers | One more Python process beside each worker. |

**Test.** `tests/cluster/ray/test_lost_head.py` runs one relay on a real Ray, whose wait is cut from 60 s to 3. `test_hosting.py`, beside it, has the rules for adopting and sweeping.

**Cost.** `ray stop` no longer stops nodes. `up` and `down` each start one more process on every machine of Ray's, for a moment.
A worker that was given up on while its machine had no Ray runs on until Ray is back there.

**The limit.** No process outlives its container. Where that ends with Ray, the settings are still needed.
