# Audits of the caches were not reserved for

**How it showed.** On a whole copy, an audit took 19 MB where 3 MB were reserved. The excess does not grow with the graph. No release had it.

**Found by.** Running `tests/dataflow/test_reserve.py` with a whole copy's own threshold for hubs. The test had been given a shard's, so it never met a cached vertex.

**Cause.** An audit copies and compares a cache in slices of 4 MiB, and the reserve counted only hubs.

**Fix.** The reserve counts those copies, and the test runs with both thresholds.
