# A log node that listed the log's hosts in another order stopped a rightful one, and all writes

**How it showed.** The log was on `a`, `b` and `c`, and `c` came back with `--log c,a,b`, which made it `log-0`. The server of `a` stopped, and nothing could be written,
even after `c` was switched off. At `4293658` writes went on.

**Found by.** A tester of [the fix for replaced log nodes](two_old_log_nodes_go_on.md), which brought it in.

**Cause.** Any node that was pinged under its own name answered that it was the sender's successor. And `b` remembered only one process for each name.

**Fix.** A node says that of its own name only while its server runs. A process that returns a node's pings, at either of its peers' addresses, is never told by it that
another has the name. A node that is left out sends only pings, so nobody takes its word for the other's.

**Test.** `test_a_newcomer_that_takes_a_running_nodes_name_by_mistake_stops_only_itself` in `tests/log/nats/test_presence.py`.

**Cost.** An old node that reaches only the new node with its own name is not told until that one's server has started.
