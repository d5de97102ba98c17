# A connection that was lost while it waited stopped the connector

**How it showed.** With `idle_in_transaction_session_timeout` or `idle_session_timeout` set, the connector stopped after a long first copy, and after
every long comparison: "server closed the connection unexpectedly".

**Found by.** A tester of the connectors and clients.

**Cause.** The connection for replication is idle during both. Its loss was noticed in `START_REPLICATION`, whose error was not taken for a passing one.

**Fix.** It is now. The connector also turns `idle_session_timeout` off for itself, or it would compare the tables again and again.

**Test.** `test_a_connection_that_is_lost_during_the_copy_does_not_stop_it` in `tests/connectors/postgres/test_slots.py`, and the one after it.

**Cost.** None.
