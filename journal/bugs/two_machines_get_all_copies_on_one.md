# With two machines left, one held all three copies

**How it showed.** Seventeen workers ran on three machines, and one was drained: first its log node, and then its worker. New snapshots of four
partitions went wholly to one machine. `status` counted three copies, and `ready` succeeded. That machine lost its disk, and the graph with it.

**Found by.** A tester of the operator's tools.

**Cause.** With fewer than three machines, each store was taken for a machine of its own. That was meant for one computer.

**Fix.** Where there are two, each gets a copy. Copies that are all on one count once, and stores move one of them.

**Test.** `test_of_two_machines_each_has_a_copy` in `tests/snapshots/test_placement.py`.

**Cost.** Where all stores are on two machines, `ready` fails and `resize` waits while either is away.
