# A slice could end between the two records of an edge

**How it showed.** It did not, and no release had it. In a window of over 131,072 records for each core, a removal of the oldest copy could have taken different copies at an edge's two ends.

**Found by.** Reading the code while making it faster. The simulator's windows never fill a slice.

**Cause.** Such a removal searches the shorter of the two lists, and so needs them to agree. After the first record's slice, they did not.

**Fix.** `slice_bounds` keeps the two together, and only one is resolved, for both. `tests/graph/retention/test_expiry.py` runs with slices of about 70 records.
