# A log node that restarts while another is away stops writes (fixed for a planned restart; a limit after a crash)

This is what remains of [a wider bug](restart_while_a_log_node_is_gone_stops_the_log.md), and takes two faults.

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
| the node's proof that its files are whole | An old copy is whole too. |
| B saw A leave before C did | A may have been cut off from B alone, and have gone on with C. |

Having B store each entry before it is acknowledged would do, but then any one slow node would stop all writes.

**Fix for a planned restart.** A node that is *asked* to stop has such evidence, since it can look after its server has ended. On SIGTERM or SIGINT it ends the server, and checks that the disk is the one it has been watching.
It then leaves a *shutdown record* in the memory of one peer, its *keeper*: each Raft group's term and floor. The keeper returns that with its next answer, and no second answer is needed. The rules are in `log/nats/server/shutdown.py`.

**Why that is safe.** The gate needs a term and a floor that cover all that the node ever confirmed or voted for. A record covers every run before it, so it is enough if no server of that node has run since. Suppose that one has.

1. The first such server belonged to a new process, whose gate opened on both peers' answers, or on a returned record.
2. Either way the keeper answered it. A record is addressed to one peer and never to another, and every earlier record was spent by this same argument.
3. A keeper binds the record to the next question that it hears from that node, before it answers any, and drops it at the question after that. So no later run can get it.
4. Nor can it come back. It is on no disk. A late datagram is refused, since a record must name a heartbeat that the keeper sent after it last heard another question from that node.

The server then starts with the record's terms and floors, so it would be safe on any disk. All the same, a disk that lacks any of the record's entries waits for both peers, as an old or empty one always has.

The one exception to step 1 is `trust-this-disk`. So a record expires, and [such a start outwaits it](record_outlives_a_trusted_start.md).

Our first draft left the record with both peers. One that was cut off would have kept it through a run that the other had allowed.

**Measured.** With one node killed, we restarted the other two in turn, three times, through their supervisors. Each stop took under 0.5 s, and a write was acknowledged 3.0 to 3.9 s after the signal.

**What still waits** for the absent node or an operator: a crash; a stop of over 5 minutes; stopping both remaining nodes together; a node that had not caught up when it stopped; and a keeper that is itself lost before the node returns.

**Test.** `tests/log/nats/test_shutdown.py` restarts real nodes, and gives them old and empty disks, also one that matches a spent record. Its seeded model loses writes if a keeper returns a record twice, or takes the other peer's.
`test_a_node_starts_by_itself_without_one_that_is_gone` kills the node, and is still expected to fail.

**Cost.** A log node takes about 0.4 s longer to stop, and at most 2 s. Heartbeats between log nodes have new fields.
