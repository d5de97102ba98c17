# The smallest limits on memory that worked at `4293658` left no room

**How it showed.** With `--memory-limit 320MiB`, one worker of one core started at `4293658`, and took an edge. Later `up` refused to make that cluster, at 103% of the limit.
One that was made earlier started, but took no additions until its limit was raised. By the formulas, the least had gone from about 275 MiB to 350, and with attributes to 550.

**Found by.** Comparing the formulas for the reserve, and then a tester of the fixes for memory.

**Cause.** Removals are never refused for memory. So the reserve covered the records of the largest batch, whatever the limit: about 100 MiB, and 270 with attributes.
At `4293658` it did not, and such a batch could take a small worker beyond its limit. [Copying them only once](largest_batch_outgrows_a_small_reserve.md) was not enough.

**Fix.** A batch whose records would exceed some worker's intake is not routed. It goes to every worker as the log has it, in at most 8 MB, and each makes and applies its own records
a slice at a time (`dataflow/exchange/large_batches.py`). The checksums cover the batch and every slice before the graph changes. So the reserve for a window is again at most a fifth of the limit,
and no removal is refused. A removal of a vertex now counts 72 bytes more against the intake, for the indexes that find what it undoes.

Real workers were filled until they refused additions, and then sent floods of removals of each kind, up to the largest. They peaked at 261 MiB of 285 (one worker), 286 of 320 (two),
and with nine attributes 321 of 340 (one) and 346 of 400 (two). On that machine, `4293658` took no addition at 280 MiB, nor at 320 with those attributes.

**Test.** `test_an_empty_worker_has_room_under_a_limit_of_320_mib` in `tests/node/worker/test_capacity.py`, and `tests/dataflow/test_large_batches.py`.

**Cost.** One more table in a window's first round, which changes the format between nodes. A large batch crosses to every worker of its replica, and each routes all of it twice.
With 1 GiB or more for one core, that takes over 280,000 removals of vertices, or fewer updates where edges have many attributes. A window takes in fewer removals of vertices than before: 350,000 for one core.
