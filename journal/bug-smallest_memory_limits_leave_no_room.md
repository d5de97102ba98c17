# The smallest limits on memory that worked at `4293658` leave no room

**Open.**

**How it shows.** With `--memory-limit 320MiB`, one worker of one core started at `4293658`, and took an edge. Now `up` refuses to make that cluster, at 103% of the limit.
One that was made earlier starts, but takes no additions until its limit is raised. 350 MiB is enough to start. By the formulas, the least was about 275 MiB, or 330 with
attributes, and is now about 350 and 550.

**Found by.** Comparing the formulas for the reserve, and then a tester of the fixes for memory.

**Cause.** Removals are never refused for memory. So the reserve now covers the largest batch of them, whatever the limit: about 100 MiB, and more with attributes.
At `4293658` it did not, and such a batch could take a small worker beyond its limit.

**What was tried.** [Copying a window's records only once](bug-largest_batch_outgrows_a_small_reserve.md). The largest batches still use 60% to 100% of the reserve,
so it cannot be smaller. Refusing large removals would break a promise, and applying one batch in parts would change what a position means.

**Test.** `test_an_empty_worker_has_room_under_a_limit_of_320_mib` in `tests/node/worker/test_capacity.py` is expected to fail.
