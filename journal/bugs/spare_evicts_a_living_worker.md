# A spare evicted a living worker instead of replacing a dead one

**How it showed.** A worker on a crowded host kept up with ease. Two of its peers were lost, and a new machine took its partition instead
of theirs, so its vertices could not be read either. [Kestrelmart's 111 s](../kestrelmart.md#the-lost-machine) began that way.

**Found by.** A review of the limits that the journal admits.

**Cause.** A worker that is short of CPU asked to be replaced if its replica was stale and its peers were idle, and a missing peer makes both
true. A spare heeded that within a second, and took 4 s to call a holder dead.

**Fix.** A worker measures how long it waits for peers, in an epoch or before one. If that is two thirds of the time, it is not what they wait
for, whether the cause is dead, paused or behind a slow link. And a spare replaces no living worker while a holder whose place it could take
has missed the last heartbeat.

**Test.** `test_a_spare_replaces_a_straggler_only_if_no_other_holder_is_silent` in `tests/node/worker/assignments/test_search.py`, and
`test_a_worker_on_a_crowded_host_is_not_blamed_while_it_waits_for_a_peer` in `tests/node/worker/stragglers/test_diagnosis.py`.

**Cost.** A straggler stays half a second longer for each heartbeat that another worker misses.
