# The pool of lists could overflow from below its refusal

**How it showed.** Writes were refused at 80% of the pool's 2^31 cells. From 72%, five edges to five sellers of 25M followers raised `MemoryError`. With no hub and 128 cores, 499 edges did so from 79%.
The writes had been acknowledged, so a restart would have failed alike.

**Found by.** The review of `7adf3aaf`, on `Lists` with the real constants.

**Cause.** Any change to a list asked for room to double it, and each core took an arena of twice that, or of 1/512 of the pool. Admission assumed that 10M additions could not take a fifth of the pool.
Nor did it count the copies of short lists that a removal makes, and removals are never refused.

**Fix.** A hash table asks for room only when it will move and no block is free. An arena has at most 65,536 cells, unless one block needs more. The pool has a reserve, as memory has:
a copy of every short list, and each table that the admitted additions could double. It is refused at 95% with that reserve, which is about 650M arcs. `plan` and the loader go by the same limit.

**Test.** `tests/graph/test_limits.py`, and the pool's test in `tests/node/worker/test_capacity.py`.

**Cost.** A worker admits about 650M arcs, where it admitted 1,140M that it could not always have kept.

**Since then** the pool has been replaced by pages, with no list that doubles and no limit of 2^31 cells, so that reserve and its tests are gone. The one limit that all lists share is 2^32 cells of hubs' directories,
at one for about 64 arcs. Writes are refused when three times their cells come to 80% of that, so every directory can still double.
