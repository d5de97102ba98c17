# Nearly full copies all stopped answering in the same window (partly open)

**How it showed.** Two whole copies were above 90% of their limit. New features for a giant made both give up their readers' view, and reads of any vertex failed until that window ended.

**Found by.** A reading of the docs, and then the tester of memory.

**Cause.** A large copy [reserves only a share](../a-bounded-reserve.md) of its old rows. Each decided alone to do without them.

**Fix.** Whole copies take turns (`node/worker/rebuild_turns.py`). Those that wait keep their view, which is marked once it is stale. The copy with the oldest view goes first, since a client that has read a newer one could not use it.

**Test.** `tests/node/worker/test_rebuild_turns.py`.

**Cost.** Asking takes 0.5 s at least, and up to 3 s if another copy lags. The last of n copies is fresh only after n rebuilds.

**Options and wrong guesses.** Reserving for all old rows would refuse every write at full size. A lock in the registry would outlive a dead holder.

**Still open.** Replicas of several workers do not take turns. Such a worker gives up its view in the middle of an exchange, where waiting would hold up its peers too. Reads of its vertices can fail in that window, if its twins are as full. `test_a_worker_with_peers_waits_for_its_turn_too` is expected to fail.
