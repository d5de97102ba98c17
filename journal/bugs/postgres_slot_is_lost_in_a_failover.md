# A clean failover of PostgreSQL lost the slot

**Found by.** A switchover of PostgreSQL 18, to a standby with `sync_replication_slots = on`.

**How it showed.** The connector stopped with "no longer has the changes after", and the graph had to be loaded again.

**Cause.** A standby copies only the slots that have the option `FAILOVER`.

**Fix.** From version 17, new slots have it, and an older slot gets it when its connector starts.

**Test.** `tests/connectors/postgres/test_servers.py`.
