# A log node that restarts while another is away stops writes (a limit)

**A limit, which `docs/log.md` states.** It is what remains of [a wider bug](restart_while_a_log_node_is_gone_stops_the_log.md), and takes two faults.

**How it shows.** One log node is away, and all of another's processes restart. Writes stop until the first returns, or an operator
[vouches for the second's disk](../../docs/log.md#when-a-log-node-does-not-start). `status` says so.

**Found by.** The review of `4293658`, and the check of the promises.

**Cause.** The node cannot know that its disk is not an old copy, and [going on after a timer](old_disk_joins_after_30_s_and_loses_writes.md) lost writes.

**Why no safe rule exists after a crash.** A is away, B is up, and C restarts. Take two histories, in which B is a moment behind and ends at entry *e*.

1. C stores *e*, and its processes are killed.
2. C stores *e*, and its disk is copied. Its server stores *e* + 1 and confirms it to A, which acknowledges the write. C's processes are killed, and the copy is put back.

B has heard the same in both, and C's files hold the same. So any rule decides alike in both, and if it lets B and C elect a leader in the first, it loses
an acknowledged write in the second. To tell them apart, something outside the disk and outside A must hear of each entry *before* it is confirmed.

| evidence | why it is not that |
|---|---|
| what the parent last saw, kept in shared memory or by B | The server confirms without asking its parent, so *e* + 1 can come after the last look. |
| the boot id, inodes and the mount | A copy can be put back into the same files, and ZFS rolls back while mounted. |
| the files' times of change | Nobody knows when the server last wrote, so "too late to be its own" is a timer. A rollback restores them, too. |
| B saw A leave before C did | A may have been cut off from B alone, and have gone on with C. |

Having B store each entry before it is acknowledged would do, but then any one slow node would stop all writes.

**What is left to try.** A node that is *asked* to stop could end its server, read its disk, and leave the result with the one peer that is up, to stand in
once for the absent node's answer. That would cover a planned restart, and no crash. It has not been built. The peer would have to forget it on hearing any later run of that node,
and could not know of a run that an operator had vouched for while the two were cut off from each other.

**Test.** `test_a_node_starts_by_itself_without_one_that_is_gone` is expected to fail. It kills the node, and a planned stop leaves no more evidence than that.
