# The hubs of an R-GCN were not priced

**How it showed.** With 180 relations, one admitted batch of 60,000 edges left a worker with 1,393 of its 1,024 MiB. That was state, so a restart needed it too.

**Found by.** A review of the workers.

**Cause.** A hub keeps totals for every relation, 740 KB here. They were counted only for lists that were already half way to being hubs.

**Fix.** Every end of an edge is priced with its share of a hub's totals and bounds, for the owner's list and for a mirror's.
An audit took two copies of a stripe's totals, where one was reserved. It now takes one.

**Test.** `test_the_price_of_an_end_covers_the_hubs_that_it_makes` in `tests/dataflow/test_reserve.py`, and the test before it.

**Cost.** Such a model takes smaller batches: in that case 5,000 edges were accepted, and 10,000 were not. The graph can still grow as large.
