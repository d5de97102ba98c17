# On one computer, a store that had not come back stopped all snapshots

**How it showed.** The nodes were containers of one computer. In each case no snapshot was saved any more, so the log only grew.
- Two spares had been removed from a cluster of 17 workers, which was then upgraded from `4293658`.
- A spare had been removed, and the computer booted again. Then a `resize` to 17 workers gave up.
- A log node did not start after a boot, and the other two were trusted.

No release had this bug.

**Found by.** A tester of the fixes to where copies may be.

**Cause.** The absent stores' records had an earlier boot id, or none, so they passed for other machines. Then all the live stores' copies
counted as one, and [a save needs two](save_accepts_two_copies_on_one_machine.md).

**Fix.** A record with no boot id adds no machine where others have one. And when a store finds that its computer has booted again, and
that no store is on any other, it gives their records the new boot id.

**Test.** In `tests/snapshots/test_placement.py`: `test_a_log_node_that_is_not_back_after_a_boot_is_not_taken_for_a_second_machine` and the two after it.

**Cost.** If a store moves from the only machine to a second one and keeps its host name, the two pass for one until the others' next round.
