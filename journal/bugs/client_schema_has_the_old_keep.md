# `client.schema.keep` was the first model's after a rollout

**How it showed.** A rollout may change `latest`. Clients went on reporting the old value, even new ones. No embedding was wrong.

**Found by.** A tester, as a lead. It was confirmed by reading.

**Cause.** The schema came from the cluster's description, which no rollout changes.

**Fix.** A replica records its model's `keep`, and a client's schema follows the replicas that it reads from. Replicas that an earlier release rolled out lack the record until the next rollout.

**Test.** `tests/client/test_schema.py`.

**Cost.** One field in the topology.

**Options.** Reading the model needs the admin token. Changing the description would not be atomic with the handover.
