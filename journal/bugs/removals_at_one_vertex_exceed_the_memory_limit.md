# Removals at one vertex killed its worker, at every replay too

**How it showed.** Eight workers of 1 GiB had an empty graph. Large batches of removals named one vertex, and its owner took 1,280 MiB.
With the limit enforced it was a crash loop. Bulk removals of vertices beside wide attributes, and removals on a lone worker, also passed the reserve.

**Found by.** A review of the workers, with a script that enforced the limit.

**Cause.** Each log reader bounded what it offered, and the reserve was for one reader's offer. But all readers' records can be for one owner.
And a window's records were applied all at once, which took several times their size.

**Fix.** Each worker announces its *intake*: the bytes of records that it has memory for. A log reader counts what each batch would bring to each
worker, with features and padding, and stops at its share (`dataflow/exchange/intake.py`). The next batch in the log always goes. Records are applied in slices.
The intake and the feed shrink with the memory limit, and the reserve has the feed and the largest batch in it.

**Test.** `tests/dataflow/test_intake.py`.

**Cost.** Three more numbers in a window's announcement, and three in an epoch's. A backlog that is all for one worker takes more windows: one for each batch,
if they are large. A large offer is hashed once more. The reserve for a window is 224 MiB and 96 for each further core, where it was 195 and 60.
