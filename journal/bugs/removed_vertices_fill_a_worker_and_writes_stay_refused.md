# Vertices that were gone filled a worker, and its writer stayed refused

**How it showed.** A graph that never had over 50,000 edges filled a worker of 1 GiB. The same batch was still refused 45 s after everything had been removed.

**Found by.** A review of the workers.

**Cause.** A window looked at a fixed slice of the numbers, however many it had freed. And a window that applied nothing looked at none, so a refusal ended all sweeping.

**Fix.** Each vertex that comes, and each arc or vertex that goes, adds eight numbers to what the next sweep looks at. If a snapshot or a dump holds that up,
an idle window does it. The reserve counts the vertices that there are, and not the numbers that there have been.

**Test.** The last two in `tests/dataflow/test_sweeping.py`, and `test_removals_make_room_and_an_emptied_worker_is_not_near_its_limit` in `tests/e2e/test_memory.py`.

**Cost.** A window that removes much looks at up to all the numbers. Reads still wait for only 65,536 releases at a time.
