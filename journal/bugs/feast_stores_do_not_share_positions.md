# Two Feast stores in one process did not share what they had read

**How it showed.** `serving.md` promises that rows never go back in time within one process. Each `FeatureStore` had a client of its own,
so after a failover one could be given an older row than the other had. No such row was caught on a running cluster.

**Found by.** The review of `4293658`, by reading.

**Cause.** Promise 4 is kept for each client.

**Fix.** Before each read, a store adopts what the process's stores have seen of that cluster.
Clusters were at first told apart by their key, so a store for a copy waited in vain for the original's positions, as a tester of this fix found. Now their identity counts too.

**Test.** `test_no_store_goes_below_what_another_in_its_process_has_read`, and `test_a_store_does_not_wait_for_what_was_read_in_another_cluster`.

**Cost.** One `adopt` and two `seen` for each read. A copy that keeps its original's identity, as one without S3 does, cannot be told from that cluster gone
back in time. A process that has read the one is refused older rows of the other.
