# Two Feast stores in one process did not share what they had read

**How it showed.** `serving.md` promises that rows never go back in time within one process. Each `FeatureStore` had a client of its own,
so after a failover one could be given an older row than the other had. No such row was caught on a running cluster.

**Found by.** The review of `4293658`, by reading.

**Cause.** Promise 4 is kept for each client.

**Fix.** Before each read, a store adopts what the process's stores have seen of that cluster.

**Test.** `test_no_store_goes_below_what_another_in_its_process_has_read`.

**Cost.** One `adopt` and two `seen` for each read.
