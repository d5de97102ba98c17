# Nearly full copies all stopped answering in the same window

**How it showed.** Two whole copies were above 90% of their limit. New features for a giant made both give up their readers' view, and reads of any vertex failed until that window ended.

**Found by.** A reading of the docs, and then the tester of memory.

**Cause.** A large copy [reserves only a share](../a-bounded-reserve.md) of its old rows. Each decided alone to do without them.

**Fix.** Whole copies take turns (`node/worker/rebuild_turns.py`). Those that wait keep their view, which is marked once it is stale. The copy with the oldest view goes first, since a client that has read a newer one could not use it.

**Test.** `tests/node/worker/test_rebuild_turns.py`.

**Cost.** Asking takes 0.5 s at least, and up to 3 s if another copy lags. The last of n copies is fresh only after n rebuilds.

**Options and wrong guesses.** Reserving for all old rows would refuse every write at full size. A lock in the registry would outlive a dead holder.

**Replicas of several workers, in 0.8.0.** Those did not take turns. With a turn for each partition, two replicas could each hold one that the other's workers wait for.
So a turn belongs to a replica. Its worker 0 claims it, and keeps it while any worker repeats its request. A worker that hears nothing from worker 0 for 2 s goes on without.
`test_a_worker_with_peers_waits_for_its_turn_too` and the next test show that. The cost is that a waiting worker holds up its peers, so all the rows of its replica go stale.
