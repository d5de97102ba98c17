# Old log nodes ended the clients of the cluster that had replaced them

**How it showed.** A fleet was restored from `a`, `b` and `c` to `a`, `d` and `e`, and the old nodes could not be told. A client with the old addresses
[rightly joined the new cluster](unreached_old_log_node_captures_clients.md). But 9 of its 12 forked children raised `AnotherCluster`, and so did it, for good, once `a` was restarted.
That error says to connect again, which leads to the old log while `a` is down. With the new addresses all 12 wrote.

**Found by.** A tester of that fix.

**Cause.** Any other cluster that answered while a connection had no link to its own was taken for its successor.

**Fix.** A connection remembers the earlier clusters that it has met beside its own, and a forked child inherits them. It waits for its own, whatever those answer.
The dates alone do not decide, or a restore by a machine whose clock is behind would go unnoticed.

**Test.** `test_whoever_chose_the_new_log_waits_for_it_while_only_the_old_answers` in `tests/log/nats/test_other_logs.py`, and the one after it.

**Cost.** If a restore is dated before its original, as one from its own backup never is, a process that has met both must be restarted by hand.
