# Old log nodes ended the clients of the cluster that had replaced them

**How it showed.** A fleet was restored from `a`, `b` and `c` to `a`, `d` and `e`, and the old nodes could not be told. A client with the old addresses
[rightly joined the new cluster](unreached_old_log_node_captures_clients.md). But 9 of its 12 forked children raised `AnotherCluster`, and so did it, for good, once `a` was restarted.
That error says to connect again, which leads to the old log while `a` is down. With the new addresses all 12 wrote.

**Found by.** A tester of that fix.

**Cause.** Any other cluster that answered while a connection had no link to its own was taken for its successor.

**Fix.** A connection remembers the earlier clusters that it has met beside its own, and a forked child inherits them. It waits for its own, whatever those answer.
The dates alone do not decide, or a restore by a machine whose clock is behind would go unnoticed.

**Since then,** [a restore needs new tokens](../copies-and-restores.md), so old nodes cannot end a client of the new cluster. This fix and its two tests are gone: with one token for both, a client uses neither.

**Cost.** If a restore is dated before its original, as one from its own backup never is, a process that has met both must be restarted by hand.
