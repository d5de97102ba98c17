# A cancelled statement stopped a PostgreSQL connector

**How it showed.** After `pg_cancel_backend` on its sessions, it exited with "canceling statement due to user request". Its replication looks like a statement that has
run for days, so a job that cancels long queries picks it. After `pg_terminate_backend` it connected again.

**Found by.** A tester of the connectors.

**Cause.** That error's code was not among those that are worth another try.

**Fix.** Every error of the class "operator intervention" is.

**Test.** `test_a_statement_that_is_cancelled_does_not_stop_it` in `tests/connectors/postgres/test_slots.py`.

**Cost.** A cancel no longer stops the connector. Stop its process instead.
