# A connector checked its mapping against the `keep` from before a rollout

**Found by.** The tester of the clients and connectors.

**How it showed.** A rollout gave a type of edge a `latest`. A mapping without a `time` was still accepted, and deleting a pair's newest row removed its oldest copy.

**Cause.** The connector read only the cluster's description, which has the first model's `keep`.

**Fix.** It takes the `keep` of the replicas that serve. If a rollout could make an entry need a time, it reads that again before each batch. After a change, it checks the mapping again and goes back to its bookmarks, so a plain topic's unused times are noticed too.

**Test.** `tests/connectors/test_follow.py`.

**Cost.** Up to three reads of the registry for each batch, only if the model has `keep` and an entry without a `time` has a type that is not limited.

**Limit.** The rollout itself is not refused, since the cluster does not know the mappings. Edges from before it keep the times at which they arrived.
