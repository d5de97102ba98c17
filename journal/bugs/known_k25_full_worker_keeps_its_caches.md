# A full worker refused additions and kept its caches

**How it showed.** At 95% of its limit a worker refused one edge, while its caches of aggregators held memory that no answer depends on.

**Found by.** The second run at full size, and then the tester of memory.

**Cause.** A cache's size went only by the graph's, and the reserve counted even the part that was not filled.

**Fix.** Each measurement gives the caches the eighths of their full size that keep the worker below 93%. They grow again only into room below 91%. A cache that is then too large is replaced between windows, also on an idle worker, and fills again by use.

**Test.** `tests/dataflow/test_shrinking_caches.py`, and `test_caches_shrink_before_the_worker_is_full_and_grow_again_with_room_to_spare` in `tests/node/worker/test_capacity.py`.

**Cost.** A nearly full worker folds more, and each step down empties its caches for a while. That was not measured at full size.

**Options and wrong guesses.** Evicting frees slots all over the arrays, and so no page. Dropping everything at one threshold would cost a large worker all its caches for a little room.
