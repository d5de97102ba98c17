# What the fault runs found

No run has shown a wrong row, a lost or repeated batch, a position going backwards, or an old row
without its mark. Nothing was found in the dataflow or the client.
The six bugs were failures to *recover*, and five lay in how JetStream 2.15.1 behaves at its edges. Two of
them were invisible to clients: the log went on with two copies, until a second fault would stop it.
They were caught because a run waits for the cluster to be whole after each fault.

Seeds name plans as they were at the time. Adding a kind of fault changes them.

## 1. A disk that has been full stays switched off

Seeds 1 and 4, among the first four runs: 60 s after room was made, the log still lacked a copy. At its
first failed write the server disables its storage, and carries on passing messages. The process that
watches each server, which was already being written, restarts it ([disks](old-and-damaged-disks.md)).

## 2. A deposed leader sheds one entry every two seconds

Seed 5 marooned a leader with a client for 12 s, and it was not a copy again 60 s later. Other
cuts had taken 16, 21, 30 and 49 s to recover from, inside the limit, and so had passed.

A leader that is cut off goes on accepting entries that it cannot commit. Back among the others, it
must drop them. The server's output showed a catch-up being abandoned every 2 s, and by its source each
attempt truncates a single entry. So the time is twice the number of batches sent to it in vain.

| way | verdict |
|---|---|
| discard the disk whenever a copy makes no progress | Not built. Copying a large stream looks the same, and would be restarted for ever. |
| delete only that group's Raft log | Not built. It would rest on internals that we have not tested. |
| **discard the disk when its Raft log keeps getting shorter** | Chosen: nothing else looks like that, and discarding was already safe. |

The same seed then passed. In the 40 cuts of log nodes of seeds 101-112, the slowest recovery
that was waited for took 9.3 s. The price is a full copy of the log after such a cut.

## 3. A deaf leader was not replaced early

When packets left a leader but none reached it, writes stopped for 4.2 to 5.2 s, against about 0.9 s for
a kill. Early elections needed both others to have stopped *hearing* it. Now a node that says it hears
nobody counts as gone. The next 27 such faults cost a median of 0.9 s, and at most 2.6 s.

## 4. The return cost more than the cut

Some cuts stopped writes for 5 to 9 s. We guessed that the new sequencer was stuck, and ran it with debug
output, which showed nothing wrong. The history did: laid out by the half second, writes came back 1 s into
the cut, and stopped 3 s *after it had healed*. The returning node had stood for election alone, came
back with a higher term, and so made the good leader step down. Its follower still named it as leader,
and we took that for a reason not to call an election. Now only a leader's own word counts.

## 5. The server deadlocks if the disk fills while it trims

Once in some forty full disks (seed 37, disk faults only), a stream stopped answering for the rest of the run after
a disk had been full for half a second. The server printed nothing, and answered pings.

Another 42 full disks did not bring it back, since an ordinary append nearly always fails first, which
is case 1. So we added a fault that leaves 128 KB free, to give larger writes the chance to fail first.
One of 15 wedged a server, and a dump of its threads showed why: compaction holds the store's lock, and
when a write fails it calls a repair that takes the same lock. (That one had printed its errors, so the first
may have taken another path to a lock.) The watcher already asks each second what the streams hold,
which needs those locks. It now restarts a server that answers pings but misses four such questions.
We have seen that rule fire once, in that experiment. No test provokes it on demand.

## 6. One replica's snapshots outran the other's recovery

Seed 701, on a machine with a load average over 100: after a pause and a restart, one replica never came
back. Its workers fetched snapshots, and took up to 17 s to get going. Meanwhile the other replica saved
newer ones, the log was trimmed behind those, and so the workers started over, again and again.

The overload only made it likely. Trimming followed a snapshot by one or two intervals of 5 s, and a
full-sized worker needs about as long to load. Never trimming past a worker would let a dead replica fill
the log. So trimming now waits for every worker to pass the point, but for at most 20 intervals: 100 s by
default. While a replica is away, the log is therefore up to 200 s longer. A recovery slower than the
wait can still be overtaken. Seed 701 then passed with no worker starting over, but on a less busy machine.

## A mistake in the test

A second fault is due "once the log has its copies again". At first we took that from each stream's
leader, who calls a follower current that has just lost its disk. It now comes from the nodes' own
accounts. No run had failed because of it.

## What the runs missed

An independent check then corrupted the three log nodes' disks one after another, and left a log that
never became whole. Our runs had corrupted dozens of disks without that. It took no snapshots, and we took
one every 2 s, so we guessed that our damage was being trimmed away too soon. A third of all seeds now
take one every 30 s. Forty more corruptions with that interval still did not provoke it.

## What a third check found, on 15 machines

It ran [a grid, a resize and a rollout](earlier-fault-runs.md#from-the-documents-alone-on-separate-machines) through
power losses and cuts, and saw no wrong answer.

**Spares stampeded.** The judge lists every stretch without a fresh read, and one lasted 29 s, after a machine with
eight assignments was destroyed. The workers' output showed why. All eleven spares asked for the first silent assignment. The ten
losers restarted, as a displaced worker does, and began their 4 s of heartbeats afresh. So assignments were filled a few at a time.

Choosing an assignment at random would only have thinned the collisions, and we did not try it. A spare now reserves the takeover in the
registry first, as it already did for an assignment that nobody has had, and a loser moves on to the next assignment. A reservation
whose maker dies is passed over after another 4 s. On the same machines, without load, eight assignments were then filled
4.9 s after a kill. In the repeated check, the destroyed machine cost 5.3 s of fresh reads, and a
worker machine's power loss 5.5 s, down from 20.

**Replicas can share a machine.** Reading that code, the checker doubted the rule that keeps replicas apart: it looks at
assignments already taken, and so not at a neighbour who is choosing at the same moment. With four addresses of two workers
each, two addresses served both replicas at the first try. Letting the first worker claim its machine for one replica
would trade that for a worse fault: three machines may claim one replica, and leave the other short for ever. It needs
someone to place the workers, as `up --ray` does. It was [fixed later](keeping-replicas-apart.md), in that way.

**The judge was wrong once.** It took a pair that was refused as too old for a broken promise. Its first run had been too
short for any writer to pass 8,192 batches.

**`status` cried wolf.** A leader calls a follower current only if it has the very newest record. With four writers
and no fault, 32 of 300 looks found a stream short of copies. It now looks again for up to 0.2 s, and 0 of 300 did. What counts as current is unchanged.

## Seen, and not fixed

- **A slow disk is not a fault that anyone acts on.** With one log node capped at 50 operations a second for
  7 s, writes stopped for up to 7 s in some of the trials. It still answers, so it keeps what it leads.
- **A cut between only two log nodes** leaves the three disagreeing about who is gone, so no early
  election is called. JetStream has no pre-vote, so the two depose each other until the third wins.
  Writes stopped for up to 7.8 s.
- **Leaders are not spread out again.** After a few faults one node often leads every stream.
