# A shutdown record can outlive a start by `trust-this-disk` (open)

It came with [planned restarts](node_restarts_while_another_is_away.md), and takes an operator's mistaken word and three more faults.

**Found by.** Their author foresaw it, and their tester showed it on a real cluster.

**How it shows.** Log node A is stopped by SIGTERM, and its disk is imaged. B keeps its record, and is then cut off or paused. An operator takes B to be gone for good, and gives A `trust-this-disk`.
A and C acknowledge writes. Both crash, A is put back from the image, and B returns. B hands the record back, so A starts with no operator. All 20 of those writes were lost.

**Cause.** A keeper drops a record when it has heard of a later run. A trusted start is the only one that it need not hear of.

**Why no rule can tell.** Compare a history in which A and C simply stayed down. B has heard the same in both, and A's disk holds the same. So a rule that lets A start in one does so in the other.

| option | why it is no fix |
|---|---|
| The record expires | The trusted run may be shorter than its life. To be safe, every trusted start would have to wait that long. |
| The record names the files' inodes | An image of a volume keeps them. |
| C remembers the trusted run | C is away when it matters. |
| No records | Every planned restart while a node is away would need `trust-this-disk`, which checks nothing. |

**What we did.** The node's message and the manual ask that the absent node be switched off before another is trusted. That ends the process which holds the record.

**Test.** `test_a_keeper_that_an_operator_gave_up_lets_no_old_disk_vote_when_it_wakes`, in `tests/log/nats/test_shutdown.py`, is expected to fail.
