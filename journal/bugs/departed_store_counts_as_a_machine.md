# A store that had left counted as a second machine

**How it showed.** 17 workers and a spare were containers of one computer. The spare was removed, and the computer booted again. From then on
every snapshot counted as one copy, so `status` stayed degraded. `ready` and `resize` wait for two. No release had this bug.

**Found by.** A tester of the operator's tools.

**Cause.** The spare's record still had the earlier boot id, so there seemed to be [two machines](two_machines_get_all_copies_on_one.md), each of which
must have a copy. A store was reported lost only if a snapshot named it, and no snapshot could come to name this one while nothing was written.

**Fix.** A worker's store is reported lost once it has failed to take a copy for 30 s, whether or not it ever had one. And stores that all have
one address are on one machine, whatever their boot ids.

**Test.** `test_a_store_that_left_before_the_last_boot_is_not_taken_for_a_second_machine`, and the next, in `tests/snapshots/test_placement.py`.

**Cost.** Such a cluster was still degraded for 30 s after that boot, until [a later fix](earlier_boot_stops_snapshots.md).
