# A snapshot counted with both of its copies on one machine

**How it showed.** One of three machines had been drained, and 17 workers ran on the second. While the third's store hung, they went on saving, and the log was
trimmed. Then the second was lost with its disk, and the graph was gone.

**Found by.** A tester of the operator's tools.

**Cause.** With [two machines](two_machines_get_all_copies_on_one.md), one is sent two copies. A save succeeded once any two stores had synced it.
After 30 s the other machine's last store could also be reported lost, and then three copies on one machine counted.

**Fix.** A save counts its copies by the rule that `status` uses. A store beside the log is reported lost only once its snapshot has three copies without it.

**Test.** `test_of_two_machines_each_must_have_taken_a_snapshot_before_it_counts` in `tests/snapshots/test_placement.py`.

**Cost.** While only one of two machines takes copies, nothing is saved, and the log grows. Containers of one computer
[could seem to be that](earlier_boot_stops_snapshots.md).
