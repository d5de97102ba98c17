# A shutdown record could outlive a start by `trust-this-disk`

It came with [planned restarts](node_restarts_while_another_is_away.md), and takes an operator's mistaken word and three more faults.

**Found by.** Their author foresaw it, and their tester showed it on a real cluster.

**How it showed.** Log node A is stopped by SIGTERM, and its disk is imaged. B keeps its record, and is then cut off or paused. An operator takes B to be gone for good, and gives A `trust-this-disk`.
A and C acknowledge writes. Both crash, A is put back from the image, and B returns. B hands the record back, so A starts with no operator. All 20 of those writes were lost.

**Cause.** A keeper drops a record when it has heard of a later run. A trusted start is the only one that it need not hear of.

**Fix.** Only time can tell this history from one in which A and C simply stayed down. So a record is a lease of 5 minutes, and a trusted start outwaits it.

- The keeper counts from when it first heard of the stop, by a clock that runs while it is paused or asleep. The stopping node was still alive then.
- Before a node names a keeper, it marks that on its own disk. The mark goes when its server next starts. The operator's word is that the disk is no old copy, so the mark can be believed.
- If the marked keeper has not answered, or the disk is empty, `trust-this-disk` is taken only 315 s after the process began. All other trusted starts, as after a crash, are as quick as before.
- A frozen virtual machine's clock may stand still. So the starting node also refuses a record that is 5 minutes old by its own wall clock. Both clocks must fail for a stale record to count.

| other way | why not |
|---|---|
| Every trusted start waits | Most follow a crash, which leaves no record. |
| The record names the files' inodes | An image of a volume keeps them. |
| C remembers the trusted run | C is away when it matters. |
| No records | Every planned restart while a node is away would need `trust-this-disk`, which checks nothing. |

**Test.** `test_a_keeper_that_an_operator_gave_up_lets_no_old_disk_vote_when_it_wakes`, in `tests/log/nats/test_shutdown.py`, runs the case on real nodes with a lease of 15 s.

**Cost.** That wait. And a node that stays stopped for over 5 minutes, while another is away, waits as after a crash.
